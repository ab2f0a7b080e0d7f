package io.listguard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.listguard.client.ListGuardClient;
import io.listguard.common.PortRange;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the unpacked tarball's script through a symbolic link, from a shell in the C locale. */
class CommandLineIT {
  private static final String CLUSTER = "it's a <cluster>";
  private static final String PREAMBLE =
      """
      set -e
      export LC_ALL=C PATH="$PWD/links:$PATH"
      cluster="%s"
      if [ -f "$cluster/cluster.env" ]; then . "$cluster/cluster.env"; fi
      """
          .formatted(CLUSTER);

  private static final String AWAIT_RECOVERY =
      "timeout 60 bash -c 'while listguard status --json | grep -q recovering; do :; done'";

  @TempDir static Path directory;
  private static PortRange ports;

  private record Result(int status, String output, String errors) {}

  @BeforeAll
  static void startCluster() throws IOException {
    ports = PortRange.reserveFreeRange();
    Files.createSymbolicLink(directory.resolve("target"), Path.of("target").toAbsolutePath());
    readOutput(
        """
        tar xzf target/listguard-*.tar.gz
        mkdir links
        ln -s "$PWD"/listguard-*/bin/listguard links/
        listguard cluster start --directory "$cluster" --base-port %d --max-lag 2s --set reconciler.clock-margin=1s \
          --store-nodes 1 --set cluster.partitions=2 \
          --set reconciler.temporary-copy-delay-percent=100000
        """
            .formatted(ports.getBasePort()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster cluster = LocalCluster.open(directory.resolve(CLUSTER))) {
      readOutput("listguard cluster stop --directory \"$cluster\"");
      assertThat(PortRange.isFree(ports.getBasePort())).isTrue();
    } finally {
      ports.close();
    }
  }

  private static Result runScript(String script) throws IOException {
    Files.writeString(directory.resolve("script"), PREAMBLE + script);
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    Process shell =
        new ProcessBuilder("bash", "script")
            .directory(directory.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    return new Result(
        shell.onExit().join().exitValue(), Files.readString(output), Files.readString(errors));
  }

  private static String readOutput(String script) throws IOException {
    Result result = runScript(script);
    assertThat(result.status).as(result.toString()).isZero();
    return result.output;
  }

  private static JsonNode readJson(String script) throws IOException {
    return new ObjectMapper().readTree(readOutput(script));
  }

  private static void assertFailure(String script, int status, String message) throws IOException {
    Result result = runScript(script);
    assertThat(result.errors).contains(message).doesNotContain("\tat ");
    assertThat(result.status).isEqualTo(status);
  }

  @Test
  void storeCheckAcceptsTheSimulatorAndRefusesAWrongSecret() throws IOException {
    assertThat(readOutput("listguard store check --max-lag 10s"))
        .containsPattern("signature expiry +ok")
        .containsPattern("listing order +ok")
        .containsPattern("write conditions +warning");
    assertFailure("AWS_SECRET_ACCESS_KEY=wrong listguard store check", 1, "would not hold");
    assertFailure(
"""
AWS_SECRET_ACCESS_KEY=wrong listguard cluster start --directory refused --store-nodes 0 \\
  --set store.endpoint="$LISTGUARD_STORE_ENDPOINT" --set store.bucket="$LISTGUARD_BUCKET"
""",
        1,
        "would not hold");
    assertThat(directory.resolve("refused")).doesNotExist();
  }

  @Test
  void waitSucceedsAtTheCommitAndFailsAtTheTimeout() throws IOException {
    assertFailure(
        "listguard wait /awaited --timeout 100ms", 1, "does not exist after the timeout of 100ms");
    assertThat(
            readOutput("listguard wait /awaited --timeout 1m & listguard mkdir /awaited; wait $!"))
        .isEmpty();
  }

  @Test
  void serverOfANewClusterRefusesAStoreThatIgnoresCopyConditions() throws IOException {
    try (var simulator = LocalCluster.open(directory.resolve(CLUSTER)).connectSimulator()) {
      simulator.configure(Map.of("simulator.quirks", "ignored-copy-conditions"));
      try {
        assertFailure(
            """
            mkdir unsafe
            sed 's/^cluster.incarnation=.*/cluster.incarnation=7/' \\
              "$cluster/index-0/index-0.properties" > unsafe/index.properties
            listguard server --config unsafe/index.properties >&2
            """,
            1,
            "The ETag is ignored on copy, part copy");
      } finally {
        simulator.configure(Map.of("simulator.quirks", ""));
      }
    }
    assertThat(directory.resolve("unsafe/data")).doesNotExist();
  }

  @Test
  void writesCommitsListsReadsAndDeletesUnusualNames() throws IOException {
    assertThat(
            readOutput(
                """
                echo old | listguard put - '/job/_temporary/é 😀%2F+=<&>'
                echo new | listguard put -f - '/job/_temporary/é 😀%2F+=<&>'
                listguard mv /job/_temporary /job/day=1
                listguard ls -R /job
                listguard cat '/job/day=1/é 😀%2F+=<&>'
                """))
        .isEqualTo("/job/day=1/\n/job/day=1/é 😀%2F+=<&>\nnew\n");
    assertFailure("listguard rm /job/day=1", 1, "/job/day=1");
    assertThat(readJson("listguard rm -r /job/day=1; listguard ls --json /job")).isEmpty();
  }

  @Test
  void replacesADirectoryOnlyOnRequest() throws IOException {
    assertFailure(
        "echo old | listguard put - /replace/t/a; echo new | listguard put - /replace/new/b;"
            + " listguard mv /replace/new /replace/t",
        1,
        "/replace/t");
    assertFailure("listguard mv --replace /replace/new /replace/t/", 2, "name to replace");
    assertThat(
            readOutput("listguard mv --replace /replace/new /replace/t; listguard ls -R /replace"))
        .isEqualTo("/replace/t/\n/replace/t/b\n");
  }

  @Test
  void convergesImportsChecksAndExplains() throws IOException {
    assertFailure(
        "echo x | listguard put - /overlay/f; listguard await-converged --timeout 0s /",
        1,
        "Timed out");
    assertThat(
            readOutput(
                """
                listguard import /overlay
                listguard await-converged /overlay
                listguard fsck /overlay
                listguard explain /overlay/f
                """))
        .isEqualTo(
            """
            Checked 1 entries.
            index: /overlay/f is a file whose bytes are at 'overlay/f'
            store: lists an object at 'overlay/f' and nothing under it
            """);
  }

  @Test
  void importOfAnAbsentPathWaitsForTheStoresLag() throws IOException {
    Result result = runScript("listguard import /unlisted");

    assertThat(result.status).isEqualTo(1);
    assertThat(result.errors)
        .containsSubsequence("Waiting up to 2s for the store to list /unlisted", "No such file");
  }

  @Test
  void awaitConvergedFailsBesideAHiddenObject() throws IOException {
    readOutput("listguard put - /hiding/x < /dev/null");
    // Closing it would stop the cluster.
    LocalCluster cluster = LocalCluster.open(directory.resolve(CLUSTER));
    try (var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()))) {
      store.putObject("hiding/x/y", ByteBuffer.allocate(0), ObjectMetadata.EMPTY, null).join();
      assertFailure(
          "sleep 2; listguard await-converged /hiding", 1, "hidden unindexed-object /hiding/x/");
      store.deleteObject("hiding/x/y", null).join();
    }
  }

  @Test
  void copiesATreeInBothDirections() throws IOException {
    JsonNode usage =
        readJson(
            """
            mkdir -p @tree/empty @tree/ü
            head -c 20000000 /dev/urandom > @tree/ü/large
            for i in $(seq 40); do printf x > @tree/$i; done
            listguard put @tree /tree
            listguard get /tree copy
            diff -r @tree copy
            listguard du --json /tree
            """);

    assertThat(usage.get("byte_count").asLong()).isEqualTo(20_000_040);
    assertThat(usage.get("file_count").asLong()).isEqualTo(41);
    assertFailure("echo other | listguard put - /tree/1", 1, "/tree/1");
    assertThat(readJson("listguard stat --json /tree/1").get("length").asLong()).isEqualTo(1);
  }

  /** Leaves {@code target/status-page.png}. */
  @Test
  @Tag("external-clients")
  void aBrowserShowsTheMarkupInARenamedDirectoryAsText() throws IOException {
    String document =
        readOutput(
            """
            echo x | listguard put - /page/old/f
            # The prefix delays the copy, which keeps the rename pending.
            listguard mv /page/old '/page/_tmp.<img src=x onerror="document.body.remove()">&amp;é'
            url="http://user:$LISTGUARD_TOKEN@${LISTGUARD_STATUS_URL#http://}/"
            # A node's first count of the renames is its slowest.
            curl -sS --noproxy '*' -o /dev/null "$url"
            [ "$(id -u)" != 0 ] || sandbox=--no-sandbox
            chromium --headless $sandbox --disable-gpu --disable-quic --no-first-run --disable-sync \
              --disable-background-networking --disable-component-update --user-data-dir=browser \
              --no-proxy-server --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' \
              --window-size=1200,1000 --screenshot=target/status-page.png --dump-dom "$url"
            """);
    assertThat(document)
        .contains("3 of 3 nodes up", "<th>Observed lag</th>", "<h2>Pending renames</h2>")
        .contains(
            "<td>0%</td><td>0</td><td>1</td><td>/page/_tmp.&lt;img src=x", "&gt;&amp;amp;é</td>")
        .doesNotContain("<img");
  }

  @Test
  void aFailedDownloadKeepsTheTargetOfALink() throws IOException {
    readOutput("echo new | listguard put - /linked; echo old > linked; ln -s linked link");
    assertThat(runScript("AWS_SECRET_ACCESS_KEY=wrong listguard get /linked link").status)
        .isEqualTo(1);
    assertThat(readOutput("cat linked")).isEqualTo("old\n");
    assertThat(readOutput("listguard get /linked link; readlink link; cat linked"))
        .isEqualTo("linked\nnew\n");
    assertThat(
            readOutput(
                "{ listguard get /linked /dev/stdout; echo end; } >> appended; cat appended"))
        .isEqualTo("new\nend\n");
  }

  @Test
  void anArgumentThatIsNotUtf8NamesNoFile() throws IOException {
    readOutput("echo x | listguard put - $'/caf\\xef\\xbf\\xbd'");
    assertFailure("listguard rm $'/caf\\xe9'", 2, "not valid UTF-8");
    assertThat(readOutput("listguard cat $'/caf\\xef\\xbf\\xbd'")).isEqualTo("x\n");
  }

  @Test
  void aDownloadKeepsEarlierOutputAndTheModeOfTheLocalFile() throws IOException {
    assertThat(
            readOutput(
                """
                echo row | listguard put - /rows
                echo header > rows.csv
                listguard get /rows /dev/stdout >> rows.csv
                cat rows.csv
                chmod 600 rows.csv
                listguard get /rows rows.csv
                stat -c %a rows.csv
                """))
        .isEqualTo("header\nrow\n600\n");
  }

  @Test
  void aDownloadThroughALinkToADescriptorKeepsTheOpenFile() throws IOException {
    assertThat(
            readOutput(
                """
                echo row | listguard put - /described
                ln -s /dev/stdout output-link
                { echo header; listguard get /described output-link; echo end; } > described
                { listguard get /described /dev/fd/3; echo end >&3; } 3> third
                cat described third
                """))
        .isEqualTo("header\nrow\nend\nrow\nend\n");
    assertFailure("listguard get /described /dev/fd/7 7< described", 1, "not open for writing");
  }

  @Test
  void aDescriptorThatTheJvmHasOpenedIsRefused() throws IOException {
    // The log is the JVM's first file, so the download can reach no file of the JDK.
    assertFailure(
        "echo x | listguard put - /unopened; LISTGUARD_JAVA_OPTIONS=-Xlog:gc:file=gc.log listguard get /unopened /dev/fd/3 3>&-",
        1,
        "The descriptor is not open");
    assertFailure(
        "mkdir unopened; ln -s /dev/fd/3 unopened/link; listguard put unopened /unopened-tree 3>&-",
        1,
        "The descriptor is not open");
    assertFailure("listguard put -f /dev/fd/3 /unopened 3>&-", 1, "The descriptor is not open");
    assertThat(readOutput("listguard put <(listguard cat /unopened) /piped; listguard cat /piped"))
        .isEqualTo("x\n");
  }

  @Test
  void aClosedInputOrATrailingSlashChangesNoFile() throws IOException {
    assertFailure("echo x | listguard put - /kept; listguard put -f - /kept <&-", 1, "descriptor");
    assertFailure("listguard rm /kept/", 2, "PATH is a file");
    assertThat(readOutput("listguard cat /kept")).isEqualTo("x\n");
  }

  @Test
  void anEmptyLocalPathIsRefused() throws IOException {
    assertFailure("mkdir unset; cd unset; listguard put '' /unset", 2, "LOCAL must not be empty");
    assertFailure("cd unset; listguard get /unset ''", 2, "LOCAL must not be empty");
  }

  @Test
  void anUnreadableSourceCreatesNoFile() throws IOException {
    assertFailure("listguard put - /unreadable < links", 1, "directory");
    assertFailure("listguard stat /unreadable", 1, "/unreadable");
  }

  @Test
  void aTrailingSlashNeverNamesAFile() throws IOException {
    assertFailure("echo x | listguard put - /slash/", 2, "file name");
    assertFailure(
        "echo x | listguard put - /slash/f; listguard mv /slash/f /slash/d/", 2, "new name");
    assertThat(readOutput("listguard get /slash/f slash/; cat slash/f")).isEqualTo("x\n");
  }

  @Test
  void aTreeWithNamesThatAreNotUtf8IsRefused() throws IOException {
    assertFailure(
        "mkdir latin; touch latin/$'\\xe8' latin/$'\\xe9'; listguard put -f latin /latin",
        1,
        "not valid UTF-8");
  }

  @Test
  void variablesMayHaveAByteOrderMarkCrlfAndAnyLetterCase() throws IOException {
    assertThat(
            readOutput(
                "LISTGUARD_TOKEN=$'\uFEFF '$LISTGUARD_TOKEN LISTGUARD_DISCOVERY=$'False\\r' listguard stat /"))
        .contains("directory");
  }

  @Test
  void derivesTheInitialTokenFromASettingsFile() throws IOException {
    assertThat(readOutput("listguard token initial --config \"$cluster\"/index-0/*.properties"))
        .isEqualTo(readOutput("echo $LISTGUARD_TOKEN"));
  }

  @Test
  void reportsWrongUsage() throws IOException {
    assertFailure("listguard mv /a", 2, "DESTINATION");
    assertFailure("listguard token revoke $LISTGUARD_TOKEN", 2, "ID is a token");
    assertFailure(
        "listguard cluster start --directory \"$cluster\" --set store.lag-bund=1s",
        2,
        "store.lag-bund: unknown setting; the closest is store.lag-bound");
  }

  @Test
  void aPortConflictCreatesNoCluster() throws IOException {
    assertFailure(
        "listguard cluster start --directory second --base-port " + ports.getBasePort(),
        1,
        "is in use");
    assertThat(LocalCluster.exists(directory.resolve("second"))).isFalse();
  }

  @Test
  void printsTheHadoopJarAndACompletionScript() throws IOException {
    assertThat(Path.of(readOutput("listguard classpath").strip())).isNotEmptyFile();
    assertThat(readOutput("source <(listguard completion); complete -p")).contains("listguard");
  }

  private static AdminResponse sendAdmin(LocalCluster cluster, AdminRequest.Builder request)
      throws IOException {
    try (var client = ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      return client.sendAdmin(request.build(), Duration.ofMinutes(1));
    }
  }

  @Test
  void preparedRebootServesWithoutADeadNode() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.resolve(CLUSTER));
    readOutput("listguard mkdir /sealed; " + AWAIT_RECOVERY);
    cluster.getProcess("index-2").kill();
    try {
      readOutput("listguard node prepare-reboot 1");
      cluster.getProcess("index-1").stop();
      cluster.getProcess("index-1").deleteHighWaterMark();
      cluster.getProcess("index-1").start();
      cluster.getProcess("index-1").awaitReady();

      assertThat(readOutput("listguard ls /")).contains("/sealed/");
    } finally {
      cluster.start();
    }
  }

  @Test
  void confirmDiskEndsTheWaitForADeadNode() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.resolve(CLUSTER));
    readOutput("listguard mkdir /confirmed; " + AWAIT_RECOVERY);
    var confirmation = AdminRequest.newBuilder().setConfirmDiskNodeId(1).setProcessId(0);
    confirmation.setProcessId(sendAdmin(cluster, confirmation).getProcessId());
    cluster.getProcess("index-2").kill();
    cluster.getProcess("index-1").stop();
    cluster.getProcess("index-1").deleteHighWaterMark();
    cluster.getProcess("index-1").start();
    readOutput(
        "timeout 60 bash -c 'until listguard status | grep \"disk may be old\"; do :; done'");
    assertThat(sendAdmin(cluster, confirmation).getConfirmedReplicaCount())
        .as("replicas that the request for the earlier process confirmed")
        .isZero();
    assertFailure("listguard status", 1, "unavailable");
    assertFailure("listguard ls /", 1, "the disk may be old");

    assertThat(readOutput("listguard node confirm-disk 1; listguard ls /"))
        .contains("Confirmed 3 waiting replicas of node 1.", "/confirmed/");

    // Now no running node has read the revocations.
    List<ClusterProcess> survivors = cluster.getProcesses(ProcessRole.INDEX).subList(0, 2);
    for (ClusterProcess node : survivors) {
      node.stop();
      node.deleteHighWaterMark();
    }
    for (ClusterProcess node : survivors) {
      node.start();
    }
    assertThat(
            readOutput(
"""
timeout 60 bash -c 'until [ $(listguard status | grep -c "disk may be old") = 2 ]; do :; done'
for id in 0 1; do listguard node confirm-disk --config "$cluster"/index-0/*.properties $id; done
listguard ls /
"""))
        .contains("/confirmed/");
    readOutput("listguard cluster start --directory \"$cluster\"");
  }

  @Test
  void protectRefusesRemovalsUntilUnprotect() throws IOException {
    readOutput("listguard mkdir -p /kept/table && listguard protect /kept/table");

    assertFailure("listguard rm -r /kept", 1, "/kept/table is protected");
    assertFailure("listguard unprotect /kept", 1, "not protected itself");
    readOutput("listguard unprotect /kept/table && listguard rm -r /kept");
  }

  @Test
  void tokenCreatePrintsAKeyPairForAShell() throws IOException {
    assertThat(
            readOutput(
                "eval \"$(listguard token create user --read / --expires-in 1h --key-pair)\"; echo $AWS_ACCESS_KEY_ID"))
        .startsWith("LGAK");
  }

  @Test
  void addsReplacesAndRemovesANode() throws IOException {
    String output =
        readOutput(
            """
            start_node() {
              port=$((%d + 3 * $1))
              peer=127.0.0.1:$((port + 1))
              listguard cluster configure-node --directory setup --host 127.0.0.1 --base-port $port
              listguard server --config setup/index-$1/index-$1.properties &> setup/index-$1/log &
            }
            trap 'kill $(jobs -p); wait' EXIT
            mkdir -p setup/index-2
            cp "$cluster/index-2/index-2.properties" setup/index-2
            start_node 3
            timeout 120 listguard node add 3 $peer
            for pid in $! $(cat "$cluster/index-0/pid"); do
              grep -qzx "GLIBC_TUNABLES=${GLIBC_TUNABLES-glibc.malloc.hugetlb=1}" /proc/$pid/environ
            done
            start_node 4
            timeout 120 listguard node replace 3 4 $peer
            ls -d setup/index-4/data/group-* > /dev/null
            timeout 120 listguard node remove 4
            """
                .formatted(ports.getBasePort()));

    assertThat(output).contains("Added node 3.", "Replaced node 3 with node 4.", "Removed node 4.");
    assertThat(readOutput(AWAIT_RECOVERY + "; listguard status")).contains("3 of 3 nodes up");
    assertFailure("listguard node remove 2", 1, "each group needs 3 nodes");
  }

  @Test
  void statusFailsWithoutAQuorumAndStartRestartsOnlyTheDeadNodes() throws IOException {
    String survivorPid = readOutput("cat \"$cluster\"/index-0/pid");
    assertFailure("kill -9 $(cat \"$cluster\"/index-[12]/pid); listguard status", 1, "unavailable");

    JsonNode status =
        readJson("listguard cluster start --directory \"$cluster\" >&2; listguard status --json");

    assertThat(status.get("available").asBoolean()).isTrue();
    assertThat(status.get("partition_count").asInt()).isEqualTo(2);
    assertThat(readOutput("cat \"$cluster\"/index-0/pid")).isEqualTo(survivorPid);
  }
}
