package io.listguard.hadoop.bench;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** The command line that benchmarks/fsbench documents. */
final class BenchOptions {
  private final Map<String, String> values =
      new HashMap<>(
          Map.of(
              "phases",
              "read,file,directory,tree",
              "sizes",
              "100,10000",
              "callers",
              "1,16,64,256,1024",
              "instances",
              "16",
              "create-processes",
              "1",
              "listing-rate",
              "5000",
              "create-rate",
              "10000",
              "warm-up-seconds",
              "3",
              "seconds",
              "1.5"));
  private final Configuration configuration = new Configuration();
  private final List<String> arguments;

  BenchOptions(String[] commandLine) {
    arguments = List.of(commandLine);
    for (String argument : arguments.subList(1, arguments.size())) {
      if (!argument.matches("(-D|--)[^=]+=.*")) {
        throw new IllegalArgumentException("expected -Dkey=value or --option=value: " + argument);
      }
      String[] pair = argument.substring(2).split("=", 2);
      if (argument.startsWith("-D")) {
        configuration.set(pair[0], pair[1]);
      } else if (values.replace(pair[0], pair[1]) == null) {
        throw new IllegalArgumentException("unknown option " + argument);
      }
    }
  }

  List<String> getArguments() {
    return arguments;
  }

  List<String> getWords(String name) {
    return Arrays.asList(values.get(name).split(",", -1));
  }

  List<Integer> getIntegers(String name) {
    return getWords(name).stream().map(Integer::valueOf).toList();
  }

  int getInteger(String name) {
    return Integer.parseInt(values.get(name));
  }

  Duration getDuration(String name) {
    return Duration.ofMillis(Math.round(1000 * Double.parseDouble(values.get(name))));
  }

  /** Returns a path under the URI's, without scheme or authority. */
  Path resolvePath(String name) {
    return new Path(getUri(0).getPath(), name);
  }

  private URI getUri(int instance) {
    return URI.create(arguments.get(0).replace("{instance}", Integer.toString(instance)));
  }

  List<FileSystem> openFileSystems() throws IOException, InterruptedException {
    List<FileSystem> fileSystems = new ArrayList<>();
    for (int instance = 0; instance < getInteger("instances"); instance++) {
      // With a user argument, each instance gets its own Hadoop IPC connection.
      fileSystems.add(
          FileSystem.newInstance(
              getUri(instance).resolve("/"),
              new Configuration(configuration),
              System.getProperty("user.name")));
    }
    return fileSystems;
  }
}
