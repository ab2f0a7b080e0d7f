package io.listguard.cli;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "classpath",
    description = "Print the path of the jar that adds listguard:// to Hadoop and Spark.",
    footer = "%nExample:%n  HADOOP_CLASSPATH=$(listguard classpath) hadoop fs -ls $LISTGUARD_URI/")
final class ClasspathCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, URISyntaxException {
    Path cliJar = Path.of(Main.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    System.out.println(cliJar.resolveSibling("../hadoop/listguard-hadoop.jar").toRealPath());
    return 0;
  }
}
