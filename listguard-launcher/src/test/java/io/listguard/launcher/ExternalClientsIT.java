package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code aws}, {@code python3} and {@code rclone} from PATH on a gateway at 90 s lag. */
@Tag("external-clients")
class ExternalClientsIT {
  private static final String SPECIAL_NAME = "day=1/a b+c%20&<é>.csv";
  private static final int MULTIPART_FILE_BYTES = 17 << 20;
  private static final int COMMAND_TIMEOUT_SECONDS = 180;

  private static LocalCluster cluster;

  @TempDir Path workingDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory)
            .setGatewayCount(1)
            .setMaxLag(Duration.ofSeconds(90))
            .start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createSourceFiles() throws IOException {
    Path source = workingDirectory.resolve("source");
    Files.createDirectories(source.resolve(SPECIAL_NAME).getParent());
    for (String name : List.of(SPECIAL_NAME, "deleted", "overwritten")) {
      Files.writeString(source.resolve(name), name);
    }
    Files.createFile(source.resolve("empty"));
    byte[] content = new byte[MULTIPART_FILE_BYTES];
    new Random(1).nextBytes(content);
    Files.write(source.resolve("large"), content);
  }

  @Test
  void awsCliCopiesSyncsMovesAndRemoves() throws Exception {
    String root = "s3://" + getBucket() + "/aws/";
    runAwsCli("cp", "--recursive", "source", root + "temporary/");
    changeSourceFiles();
    runAwsCli("sync", "--delete", "source", root + "temporary/");
    runAwsCli("mv", "--recursive", root + "temporary/", root + "final/");
    runAwsCli("sync", root, "download");
    assertDownloadMatchesSource();

    assertThat(runAwsCli("rm", "--recursive", root)).contains("final/large");
    assertThat(runAwsCli("cp", "--recursive", "--dryrun", root, "remaining")).isEmpty();
  }

  @Test
  void rcloneSyncsChecksMovesAndDeletes() throws Exception {
    String root = "gateway:" + getBucket() + "/rclone/";
    runCommand("rclone", "sync", "--s3-upload-cutoff=8M", "source", root + "temporary");
    runCommand("rclone", "check", "source", root + "temporary");
    changeSourceFiles();
    runCommand("rclone", "sync", "source", root + "temporary");
    runCommand("rclone", "move", root + "temporary", root + "final");
    runCommand("rclone", "check", "source", root + "final");
    runCommand("rclone", "copy", root, "download");
    assertDownloadMatchesSource();

    runCommand("rclone", "delete", root);
    assertThat(runCommand("rclone", "lsf", "--recursive", "--files-only", root)).isEmpty();
  }

  @Test
  void boto3PassesItsSuite() throws Exception {
    runPython("src/test/python/test_boto3.py");
  }

  @Test
  void pyarrowChangesExistingObjectsWithItsDefaultTimeouts() throws Exception {
    cluster.writeListedObjects(
        Stream.of("1/deleted", "1/kept", "2/source", "3/a", "3/b")
            .map(name -> "existing/day=" + name)
            .toList());

    assertThat(runPython("src/test/python/change_existing_objects.py").lines())
        .containsExactlyInAnyOrder("day=1/kept", "day=2/destination");
  }

  @Test
  void pythonExampleCommitsItsJob() throws Exception {
    assertThat(runPython("../examples/python/commit_job.py").lines())
        .containsExactly(
            "temporary_file_count 0",
            "committed_file_count 20",
            "row_count 2000",
            "remaining_file_count 0");
  }

  @Test
  void pythonPackageInstallsAndPassesItsSuite() throws Exception {
    // pip builds in the source directory.
    runCommand("cp", "--recursive", Path.of("../python").toAbsolutePath().toString(), "package");
    runCommand("python3", "-m", "venv", "--system-site-packages", "venv");
    String python = workingDirectory.resolve("venv/bin/python").toString();
    runCommand(python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "./package");
    runCommand(python, "-m", "pytest", "--quiet", "package/tests");
  }

  private static String getBucket() throws IOException {
    return cluster.getEnvironment().get("LISTGUARD_BUCKET");
  }

  private void changeSourceFiles() throws IOException {
    Files.delete(workingDirectory.resolve("source/deleted"));
    Files.writeString(workingDirectory.resolve("source/overwritten"), "a longer second version");
    Files.writeString(workingDirectory.resolve("source/added"), "added");
  }

  private void assertDownloadMatchesSource() throws IOException {
    List<String> names = List.of(SPECIAL_NAME, "added", "empty", "large", "overwritten");
    Path output = workingDirectory.resolve("download/final");
    try (var paths = Files.walk(output.getParent())) {
      assertThat(paths.filter(Files::isRegularFile))
          .containsExactlyInAnyOrderElementsOf(names.stream().map(output::resolve).toList());
    }
    for (String name : names) {
      assertThat(output.resolve(name))
          .hasSameBinaryContentAs(workingDirectory.resolve("source/" + name));
    }
  }

  private String runAwsCli(String... arguments) throws Exception {
    String[] prefix = {
      "aws", "--endpoint-url", cluster.getEnvironment().get("LISTGUARD_GATEWAY_ENDPOINT"), "s3"
    };
    return runCommand(ObjectArrays.concat(prefix, arguments, String.class));
  }

  private String runPython(String script) throws Exception {
    return runCommand("python3", Path.of(script).toAbsolutePath().toString());
  }

  /** Asserts exit status 0 and returns standard output. */
  private String runCommand(String... command) throws Exception {
    Path outputFile = workingDirectory.resolve("stdout");
    Path errorFile = workingDirectory.resolve("stderr");
    var builder =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    // The developer's own profiles, credentials and proxies must not reach the clients.
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().putAll(createClientEnvironment());
    Process process = builder.start();
    try {
      assertThat(process.waitFor(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .as("%s exits within %d s", List.of(command), COMMAND_TIMEOUT_SECONDS)
          .isTrue();
      assertThat(process.exitValue())
          .as(
              "%s: %s%s",
              List.of(command), Files.readString(errorFile), Files.readString(outputFile))
          .isZero();
      return Files.readString(outputFile);
    } finally {
      process.destroyForcibly();
    }
  }

  private Map<String, String> createClientEnvironment() throws IOException {
    var environment = new HashMap<>(cluster.getEnvironment());
    String endpoint = environment.get("LISTGUARD_GATEWAY_ENDPOINT");
    assertThat(endpoint).isNotEmpty();
    environment.put("HOME", workingDirectory.toString());
    environment.put("LC_ALL", "C.UTF-8");
    environment.put("AWS_DEFAULT_REGION", environment.get("AWS_REGION"));
    environment.put("RCLONE_CONFIG_GATEWAY_TYPE", "s3");
    environment.put("RCLONE_CONFIG_GATEWAY_PROVIDER", "Other");
    environment.put("RCLONE_CONFIG_GATEWAY_ENV_AUTH", "true");
    environment.put("RCLONE_CONFIG_GATEWAY_ENDPOINT", endpoint);
    environment.put("RCLONE_CONFIG_GATEWAY_REGION", environment.get("AWS_REGION"));
    // A second pass would hide a wrong answer in the first.
    environment.put("RCLONE_RETRIES", "1");
    return environment;
  }
}
