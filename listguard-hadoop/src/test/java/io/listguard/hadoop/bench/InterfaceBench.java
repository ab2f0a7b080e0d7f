package io.listguard.hadoop.bench;

import static io.listguard.hadoop.bench.FileNames.checkEqual;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Prints one caller's mean milliseconds for each operation through each ListGuard interface. */
public final class InterfaceBench {
  private static final byte[] CONTENT = "0123456789abcdef".repeat(64).getBytes(UTF_8);

  private interface Api {
    long hashListing(String directory) throws IOException;

    /** Hashes the absolute paths of all files under {@code directory}. */
    long hashTree(String directory) throws IOException;

    long getLength(String path) throws IOException;

    byte[] readFile(String path) throws IOException;

    void createFile(String path) throws IOException;
  }

  private record JavaApi(ListGuardClient client) implements Api {
    @Override
    public long hashListing(String directory) throws IOException {
      return client.list(directory).stream()
          .mapToLong(entry -> FileNames.hashName(entry.name()))
          .sum();
    }

    @Override
    public long hashTree(String directory) throws IOException {
      return client.list(directory, ListOptions.RECURSIVE).stream()
          .filter(entry -> !entry.isDirectory())
          .mapToLong(entry -> FileNames.hashName(directory + "/" + entry.name()))
          .sum();
    }

    @Override
    public long getLength(String path) throws IOException {
      return client.lookup(path).length();
    }

    @Override
    public byte[] readFile(String path) throws IOException {
      return client.get(path);
    }

    @Override
    public void createFile(String path) throws IOException {
      client.put(path, CONTENT, CreateOptions.EXCLUSIVE.withParents());
    }
  }

  private record HadoopApi(FileSystem fileSystem) implements Api {
    @Override
    public long hashListing(String directory) throws IOException {
      return FileNames.hashNames(fileSystem.listStatus(new Path(directory)));
    }

    @Override
    public long hashTree(String directory) throws IOException {
      long hash = 0;
      for (var files = fileSystem.listFiles(new Path(directory), true); files.hasNext(); ) {
        hash += hashPath(files.next());
      }
      return hash;
    }

    long hashGlob(String pattern) throws IOException {
      return Stream.of(fileSystem.globStatus(new Path(pattern)))
          .mapToLong(HadoopApi::hashPath)
          .sum();
    }

    private static long hashPath(FileStatus status) {
      return FileNames.hashName(status.getPath().toUri().getPath());
    }

    @Override
    public long getLength(String path) throws IOException {
      return fileSystem.getFileStatus(new Path(path)).getLen();
    }

    @Override
    public byte[] readFile(String path) throws IOException {
      try (InputStream input = fileSystem.open(new Path(path))) {
        return input.readAllBytes();
      }
    }

    @Override
    public void createFile(String path) throws IOException {
      try (OutputStream output = fileSystem.create(new Path(path), false)) {
        output.write(CONTENT);
      }
    }
  }

  private record GatewayApi(ObjectStore gateway) implements Api {
    @Override
    public long hashListing(String directory) {
      return GatewayBench.hashKeys(
          gateway,
          ListRequest.ofDirectory(directory.substring(1) + "/"),
          InterfaceBench::hashLastName);
    }

    @Override
    public long hashTree(String directory) {
      return GatewayBench.hashKeys(
          gateway,
          ListRequest.ofPrefix(directory.substring(1) + "/"),
          key -> FileNames.hashName("/" + key));
    }

    @Override
    public long getLength(String path) {
      return gateway.headObject(path.substring(1)).join().summary().size();
    }

    @Override
    public byte[] readFile(String path) {
      byte[] content = new byte[CONTENT.length];
      gateway.readObject(path.substring(1), null, 0, ByteBuffer.wrap(content)).join();
      return content;
    }

    @Override
    public void createFile(String path) {
      gateway
          .putObject(path.substring(1), ByteBuffer.wrap(CONTENT), ObjectMetadata.EMPTY, null)
          .join();
    }
  }

  /** Each operation is a new process. */
  private record CommandLineApi(String program) implements Api {
    @Override
    public long hashListing(String directory) throws IOException {
      return runCommand("ls", directory).lines().mapToLong(InterfaceBench::hashLastName).sum();
    }

    @Override
    public long hashTree(String directory) throws IOException {
      return runCommand("ls", "-R", directory)
          .lines()
          .filter(line -> !line.endsWith("/"))
          .mapToLong(FileNames::hashName)
          .sum();
    }

    @Override
    public long getLength(String path) throws IOException {
      return Long.parseLong(runCommand("stat", path).replaceAll("(?s).*\nlength +(\\d+).*", "$1"));
    }

    @Override
    public byte[] readFile(String path) throws IOException {
      return runCommand("cat", path).getBytes(UTF_8);
    }

    @Override
    public void createFile(String path) throws IOException {
      runCommand("put", "-", path);
    }

    private String runCommand(String... arguments) throws IOException {
      List<String> command = new ArrayList<>(List.of(arguments));
      command.add(0, program);
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try (OutputStream input = process.getOutputStream()) {
        input.write(CONTENT, 0, command.contains("-") ? CONTENT.length : 0);
      }
      byte[] output = process.getInputStream().readAllBytes();
      checkEqual(command, 0, process.onExit().join().exitValue());
      return new String(output, UTF_8);
    }
  }

  private final BenchOptions options;
  private final Api javaApi = new JavaApi(ListGuardClient.fromEnvironment());
  private final HadoopApi hadoopApi;
  private final Map<String, Api> apis = new LinkedHashMap<>();

  private InterfaceBench(BenchOptions options) throws Exception {
    this.options = options;
    hadoopApi = new HadoopApi(options.openFileSystems().get(0));
    apis.put("java", javaApi);
    apis.put("hadoop", hadoopApi);
    apis.put("gateway", new GatewayApi(GatewayBench.connectToGateway()));
    apis.put("cli", new CommandLineApi(System.getenv().getOrDefault("LISTGUARD", "listguard")));
  }

  public static void main(String[] arguments) throws Exception {
    new InterfaceBench(new BenchOptions(arguments)).measureAllSizes();
  }

  private static long hashLastName(String path) {
    return FileNames.hashName(path.substring(path.lastIndexOf('/') + 1));
  }

  private void measureAllSizes() throws Exception {
    System.out.printf("%-14s", "milliseconds");
    apis.keySet().forEach(name -> System.out.printf("%10s", name));
    System.out.println();
    for (int entryCount : options.getIntegers("sizes")) {
      measureDirectory(entryCount);
    }
    measureTree("wide", 10_000, index -> "customer=" + index + "/");
    measureTree(
        "deep", 2048, index -> Integer.toBinaryString(2048 + index).replaceAll("[01]", "$0/"));
    measureTree(
        "unicode", 10_000, index -> "città=東京 " + index % 20 + "/" + "données 😀".repeat(16));
  }

  /**
   * {@code getPrefix} gives each file's relative path up to its generated name, at equal depths.
   */
  private void measureTree(String shape, int fileCount, IntFunction<String> getPrefix)
      throws Exception {
    String root = options.resolvePath(shape).toString();
    List<String> paths =
        IntStream.range(0, fileCount)
            .mapToObj(index -> root + "/" + getPrefix.apply(index) + FileNames.getName(index))
            .toList();
    ClosedLoop.runAll(256, fileCount, (caller, index) -> javaApi.createFile(paths.get(index)));
    long expectedHash = paths.stream().mapToLong(FileNames::hashName).sum();
    measureOperation(
        "tree_" + shape,
        api -> (caller, index) -> checkEqual(root, expectedHash, api.hashTree(root)));
    String pattern =
        root + paths.get(0).substring(root.length()).replaceAll("[^/]+", "*") + ".parquet";
    ClosedLoop.Operation glob =
        (caller, index) -> checkEqual(pattern, expectedHash, hadoopApi.hashGlob(pattern));
    warmUp(glob);
    System.out.printf(Locale.ROOT, "%-24s%10.2f%n", "glob_" + shape, measureMillis(glob));
  }

  private void measureDirectory(int entryCount) throws Exception {
    String directory = options.resolvePath("interfaces-" + entryCount).toString();
    IntFunction<String> getPath = index -> directory + "/" + FileNames.getName(index);
    IntFunction<String> chooseFile =
        index -> getPath.apply(FileNames.scatterIndex(index, entryCount));
    ClosedLoop.runAll(256, entryCount, (caller, index) -> javaApi.createFile(getPath.apply(index)));
    long expectedHash = FileNames.hashNames(IntStream.range(0, entryCount));
    var nextIndex = new AtomicInteger(entryCount);

    measureOperation(
        "lookup_" + entryCount,
        api ->
            (caller, index) ->
                checkEqual(
                    directory, (long) CONTENT.length, api.getLength(chooseFile.apply(index))));
    measureOperation(
        "list_" + entryCount,
        api -> (caller, index) -> checkEqual(directory, expectedHash, api.hashListing(directory)));
    measureOperation(
        "read_" + entryCount,
        api ->
            (caller, index) ->
                checkEqual(
                    directory,
                    ByteBuffer.wrap(CONTENT),
                    ByteBuffer.wrap(api.readFile(chooseFile.apply(index)))));
    measureOperation(
        "create_" + entryCount,
        api -> (caller, index) -> api.createFile(getPath.apply(nextIndex.getAndIncrement())));
  }

  private void measureOperation(String name, Function<Api, ClosedLoop.Operation> operation)
      throws Exception {
    for (Api api : apis.values()) {
      warmUp(operation.apply(api));
    }
    System.out.printf("%-14s", name);
    for (Api api : apis.values()) {
      System.out.printf(Locale.ROOT, "%10.2f", measureMillis(operation.apply(api)));
    }
    System.out.println();
  }

  private void warmUp(ClosedLoop.Operation operation) throws Exception {
    new ClosedLoop(1, options.getDuration("warm-up-seconds")).run(operation);
  }

  private double measureMillis(ClosedLoop.Operation operation) throws Exception {
    return 1000 / new ClosedLoop(1, options.getDuration("seconds")).run(operation).getRate();
  }
}
