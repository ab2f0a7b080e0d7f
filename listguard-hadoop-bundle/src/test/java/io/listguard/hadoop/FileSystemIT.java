package io.listguard.hadoop;

import static org.apache.hadoop.fs.contract.ContractTestUtils.createFile;
import static org.apache.hadoop.fs.contract.ContractTestUtils.touch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.ipc.CallerContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour that Hadoop's contract tests leave open. */
class FileSystemIT {
  private final FileSystem fileSystem = SharedCluster.getFileSystem();
  private final String root = SharedCluster.getUri() + "/" + UUID.randomUUID();

  private Path toPath(String relativePath) {
    return new Path(root + "/" + relativePath);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b", "100%", "%20", "a+b=c", "<&>'\"", "12:30", "?#[]", "日本語😀"})
  void namesSurviveRenameAndListing(String name) throws IOException {
    createFile(fileSystem, toPath("source/" + name), false, new byte[] {7});
    assertThat(fileSystem.rename(toPath("source"), toPath(name))).isTrue();

    Path expected = toPath(name + "/" + name);
    assertThat(fileSystem.listStatus(toPath(name)))
        .extracting(FileStatus::getPath)
        .containsExactly(expected);
    assertThat(fileSystem.listFiles(toPath(""), true).next().getPath()).isEqualTo(expected);
    assertThat(fileSystem.globStatus(toPath("*/?*")))
        .extracting(FileStatus::getPath)
        .containsExactly(expected);
    Path unqualified = Path.getPathWithoutSchemeAndAuthority(expected);
    assertThat(fileSystem.getFileStatus(unqualified).getPath()).isEqualTo(expected);
  }

  @Test
  void snapshotOutlastsTheReplacementOfItsDirectory() throws IOException {
    createFile(fileSystem, toPath("table/day=1/part"), false, new byte[] {1});
    Path snapshot = fileSystem.createSnapshot(toPath("table"));
    fileSystem.delete(toPath("table"), true);
    createFile(fileSystem, toPath("table/day=1/part"), false, new byte[] {2});

    Path file = new Path(snapshot, "day=1/part");
    assertThat(snapshot.getParent()).isEqualTo(toPath("table/.snapshot"));
    assertThat(fileSystem.listFiles(snapshot, true).next().getPath()).isEqualTo(file);
    assertThat(fileSystem.globStatus(new Path(snapshot, "*/*")))
        .extracting(FileStatus::getPath)
        .containsExactly(file);
    try (InputStream input = fileSystem.open(file)) {
      assertThat(input.readAllBytes()).containsExactly(1);
    }
    assertThat(fileSystem.getContentSummary(toPath("table")).getFileCount()).isOne();

    fileSystem.deleteSnapshot(toPath("table"), snapshot.getName());
    assertThat(fileSystem.exists(snapshot)).isFalse();
  }

  @Test
  void stragglerCannotRecreateACommittedDirectory() throws IOException {
    OutputStream straggler = fileSystem.create(toPath("_temporary/late"));
    straggler.write(1);
    assertThat(fileSystem.rename(toPath("_temporary"), toPath("output"))).isTrue();

    assertThrows(FileNotFoundException.class, straggler::close);

    assertThat(fileSystem.exists(toPath("_temporary"))).isFalse();
    assertThat(fileSystem.listStatus(toPath("output"))).isEmpty();
  }

  @Test
  void tasksOfOneYarnApplicationAreOneJob() {
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(
              () -> {
                for (String context :
                    List.of(
                        "mr_attempt_1700000000000_0007_m_000001_0",
                        "SPARK_TASK_application_1700000000000_0007_JId_1",
                        "report")) {
                  CallerContext.setCurrent(new CallerContext.Builder(context).build());
                  assertThat(fileSystem.exists(toPath("absent"))).isFalse();
                }
                assertThat(
                        SharedCluster.getFileSystem()
                            .getClient()
                            .readClusterStatus(Duration.ofMinutes(1))
                            .getLoad()
                            .getJobsList()
                            .stream()
                            .map(row -> row.getName())
                            .filter(name -> !name.startsWith("unnamed")))
                    .containsExactlyInAnyOrder("application_1700000000000_0007", "report");
              });
    } finally {
      CallerContext.setCurrent(null);
    }
  }

  @Test
  void firstCloseWinsAnExclusiveCreate() throws IOException {
    OutputStream loser = fileSystem.create(toPath("lock"), false);
    createFile(fileSystem, toPath("lock"), false, new byte[3]);

    assertThrows(FileAlreadyExistsException.class, loser::close);
    assertThat(fileSystem.getFileStatus(toPath("lock")).getLen()).isEqualTo(3);
  }

  @Test
  void createFailsBeforeAnyByteIsWritten() throws IOException {
    touch(fileSystem, toPath("a/file"));

    assertThrows(
        FileAlreadyExistsException.class, () -> fileSystem.create(toPath("a/file"), false));
    assertThrows(FileAlreadyExistsException.class, () -> fileSystem.create(toPath("a"), true));
    assertThrows(ParentNotDirectoryException.class, () -> fileSystem.create(toPath("a/file/b")));
  }

  @Test
  void fileContextRenamesToTheExactDestination() throws IOException {
    FileContext context =
        FileContext.getFileContext(SharedCluster.getUri(), SharedCluster.createConfiguration());
    assertThrows(FileNotFoundException.class, () -> context.mkdir(toPath("a"), null, false));
    context.mkdir(toPath("a"), null, true);
    context.mkdir(toPath("b"), null, false);
    context.create(toPath("a/file"), EnumSet.of(CreateFlag.CREATE)).close();

    assertThrows(FileAlreadyExistsException.class, () -> context.rename(toPath("a"), toPath("b")));
    context.rename(toPath("a"), toPath("b"), Options.Rename.OVERWRITE);

    assertThat(context.listStatus(toPath("b")).next().getPath()).isEqualTo(toPath("b/file"));
  }

  @Test
  void globMatchesAcrossPartitions() throws IOException {
    touch(fileSystem, toPath("day=1/a.csv"));
    touch(fileSystem, toPath("day=2/b.csv"));
    touch(fileSystem, toPath("day=2/c.json"));

    assertThat(fileSystem.globStatus(toPath("day=*/*.csv")))
        .extracting(FileStatus::getPath)
        .containsExactly(toPath("day=1/a.csv"), toPath("day=2/b.csv"));
  }

  @Test
  void globReadsMoreDirectoriesThanItHasInFlight() throws IOException {
    List<String> days = IntStream.range(1000, 1300).mapToObj(Integer::toString).toList();
    touch(fileSystem, toPath("1000/a"));
    touch(fileSystem, toPath("1299/a"));

    var client = ((ListGuardFileSystem) fileSystem).getClient();
    Futures.mapAll(
            days, day -> client.createDirectoriesAsync(toPath(day + "/" + day).toUri().getPath()))
        .join();

    assertThat(fileSystem.globStatus(toPath("*/1*")))
        .extracting(FileStatus::getPath)
        .isEqualTo(days.stream().map(day -> toPath(day + "/" + day)).toList());
    assertThat(fileSystem.globStatus(toPath("*/a")))
        .extracting(FileStatus::getPath)
        .containsExactly(toPath("1000/a"), toPath("1299/a"));
  }

  /**
   * The first page of the parent's recursive listing ends in the second directory. Its yield is low
   * with a deep first directory, so that 299 directories then need listings of their own.
   */
  @ParameterizedTest
  @ValueSource(strings = {"1000/", "1000/deep/"})
  void globOfManySiblingsEqualsHadoopsImplementation(String largeDirectory) throws IOException {
    List<String> directories = new ArrayList<>();
    IntStream.range(1000, 1300).forEach(day -> directories.add(day + "/" + day));
    IntStream.range(0, 1990).forEach(index -> directories.add(largeDirectory + index));
    IntStream.range(0, 20).forEach(index -> directories.add("1001/" + index));
    var client = ((ListGuardFileSystem) fileSystem).getClient();
    for (List<String> group : Lists.partition(directories, 100)) {
      Futures.mapAll(group, name -> client.createDirectoriesAsync(toPath(name).toUri().getPath()))
          .join();
    }
    createFile(fileSystem, toPath("1299/é x"), false, new byte[3]);
    touch(fileSystem, toPath("1150-file"));

    for (String pattern : List.of("*/*", "1?[0-8]?/1*", "*/*/*", "100[01]/*/1*")) {
      assertThat(describeGlob(fileSystem, toPath(pattern)))
          .as(pattern)
          .isEqualTo(describeGlob(new FilterFileSystem(fileSystem), toPath(pattern)));
    }
  }

  @Test
  void globEqualsHadoopsImplementation() throws IOException {
    for (String file : List.of("a/a/a", "a/b", "a-/é x/b", "b", "*/a", "é x/a/b")) {
      createFile(fileSystem, toPath(file), false, new byte[file.length()]);
    }
    fileSystem.mkdirs(toPath("empty"));
    // FilterFileSystem does not forward globStatus.
    var reference = new FilterFileSystem(fileSystem);
    List<String> components =
        List.of("*", "*", "a", "b", "a*", "?", "[^a]*", "{a,b}", "{a/a,a/?,none}", "\\*", "é x");
    var random = new Random(1);
    List<Path> patterns =
        new ArrayList<>(
            List.of(
                new Path("/"), new Path("none*"), toPath("["), new Path("listguard://other/*")));
    while (patterns.size() < 100) {
      Path pattern =
          toPath(
              random
                  .ints(random.nextInt(4), 0, components.size())
                  .mapToObj(components::get)
                  .collect(Collectors.joining("/")));
      patterns.add(random.nextBoolean() ? pattern : Path.getPathWithoutSchemeAndAuthority(pattern));
    }

    for (Path pattern : patterns) {
      assertThat(describeGlob(fileSystem, pattern))
          .as("%s", pattern)
          .isEqualTo(describeGlob(reference, pattern));
    }
  }

  private static String describeGlob(FileSystem fileSystem, Path pattern) {
    try {
      String statuses =
          Arrays.toString(fileSystem.globStatus(pattern))
              + Arrays.toString(
                  fileSystem.globStatus(pattern, path -> !path.getName().equals("b")));
      // A directory has the time of the call.
      return statuses.replaceAll("(isDirectory=true); modification_time=\\d+", "$1");
    } catch (IOException | IllegalArgumentException e) {
      return e.getClass().getName();
    }
  }

  @Test
  void invalidConfigurationNamesTheKey() {
    Configuration configuration = SharedCluster.createConfiguration();
    assertThatIOException()
        .isThrownBy(() -> FileSystem.newInstance(URI.create("listguard://other/"), configuration))
        .withMessageContaining("fs.listguard.bucket");

    configuration.set("fs.listguard.endpoints", "");
    assertThatIOException()
        .isThrownBy(() -> FileSystem.newInstance(SharedCluster.getUri(), configuration))
        .withMessageContaining("fs.listguard.endpoints");
  }
}
