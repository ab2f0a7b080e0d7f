import io.listguard.client.*;
import io.listguard.launcher.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Runs the same rounds through several restores. An even cycle takes its backup right after the
 * last call, with copies and deletes pending. An odd one takes it among the calls, and loses the
 * index once the bucket has converged.
 */
final class RestoreCycles {
  interface RoundAction {
    void run(Round round) throws Exception;
  }

  static List<Future<?>> startActions(List<Round> rounds, RoundAction action) {
    return rounds.stream()
        .<Future<?>>map(
            round ->
                Load.THREADS.submit(
                    () -> {
                      action.run(round);
                      return null;
                    }))
        .toList();
  }

  static void awaitActions(List<Future<?>> actions) throws Exception {
    for (var action : actions) action.get();
  }

  static void runCommand(String... words) {
    try {
      if (Load.runCommand(List.of(words)) != 0)
        throw new IllegalStateException("Failed: " + List.of(words));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static void runCycles(List<String> kinds, List<String> faults) throws Exception {
    var rounds = new ArrayList<Round>();
    int roundCount = 0, seconds = Integer.parseInt(Load.getVariable("DURATION_SECONDS", "25"));
    for (int cycle = 0; cycle < Load.restoreCount; cycle++) {
      rounds.removeIf(round -> round.unknownCount.get() >= 3);
      var added = new ArrayList<Round>();
      while (rounds.size() + added.size() < Integer.parseInt(Load.getVariable("WORKERS", "6")))
        added.add(new Round("r%04d".formatted(++roundCount), Round.pick(kinds)));
      awaitActions(startActions(added, Round::setUp));
      rounds.addAll(added);

      boolean staleBackup = cycle % 2 == 1;
      Path backupDirectory =
          Files.createDirectories(Load.outputDirectory.resolve("backup-" + cycle));
      String destination = Round.draw(50) ? "bucket:" : backupDirectory.toString();
      Load.deadline = Load.getTime() + seconds * 1_000_000L;
      var calls = startActions(rounds, round -> round.runCalls(seconds));
      if (staleBackup) {
        Thread.sleep(seconds * 300L);
        runCommand("backup", destination);
      } else if (cycle % 4 == 2) Load.injectFaults(faults);
      awaitActions(calls);
      if (staleBackup) Load.awaitConvergence(rounds);
      else runCommand("backup", destination);
      Thread.sleep(Round.draw(50) ? 0 : Round.randomInt(2 * Load.lagMillis));
      replaceIndex(cycle);
      try (var backups = Files.list(backupDirectory)) {
        runCommand(
            "restore",
            "--take-over",
            backups.findFirst().map(Path::toString).orElse("bucket:latest"));
      }
      Load.connectClients();
      Load.waitForRecovery();
      awaitActions(startActions(rounds, round -> recordRestore(round, staleBackup)));
    }
    Load.checkFinalState(rounds);
  }

  static void replaceIndex(int cycle) throws Exception {
    var nodes = Load.cluster.getProcesses(ProcessRole.INDEX);
    for (var node : nodes) node.kill();
    for (var node : nodes) {
      Load.runTool("rm", "-rf", node.getDataDirectory());
      node.updateSettings(Map.of("cluster.incarnation", "" + (1000 + cycle)));
      node.start();
    }
    for (var node : nodes) node.awaitReady();
  }

  /**
   * Records every file with its bytes, the directories and the snapshots. The checker compares them
   * with the state before the restore.
   */
  static void recordRestore(Round round, boolean staleBackup) throws Exception {
    ListGuardClient client = Load.clients.get(Load.DISCOVERING);
    long start = Load.getTime();
    var reader = new Round(round.root, round.kind);
    requireResult(reader.listJava(client, "", true, true, "", "", 0, false));
    var files = new TreeMap<String, Object>();
    for (String path : reader.files) files.put(path, requireResult(reader.getJava(client, path)));
    files.put("zz-keep", requireResult(reader.getJava(client, "zz-keep")));
    var markers = new ArrayList<String>();
    for (String path : reader.directories) {
      // A gateway lists every empty directory, so only a child shows whether it has an explicit
      // marker.
      client.createDirectory(round.toPath(path + "/marker-probe"));
      // The bucket does not show whether a marker that followed the backup was explicit.
      if (staleBackup)
        Round.pick(Load.gateways)
            .send("DELETE", round.toKey(path + "/"), Map.of(), Map.of(), Round.EMPTY);
      if (((List<?>) requireResult(reader.listGateway(path + "/", "/", "", 1000, true)))
          .contains(path + "/")) markers.add(path);
      client.delete(round.toPath(path + "/marker-probe"), DeleteMode.EMPTY_DIRECTORY);
    }
    var snapshotRoots = new ArrayList<String>();
    for (var snapshot : client.getHistoryClient().listSnapshots(round.toPath(""))) {
      String root =
          (snapshot.getPath() + "/.snapshot/" + snapshot.getName())
              .substring(round.root.length() + 2);
      // The backup has the snapshots that were deleted after it.
      if (staleBackup
          && round.history.snapshots.stream().noneMatch(known -> known.getRoot().equals(root)))
        client.getHistoryClient().deleteSnapshot(snapshot.getPath(), snapshot.getName());
      else snapshotRoots.add(root);
    }
    round.calls.add(
        Round.toMap(
            "op",
            "restore",
            "stale_backup",
            staleBackup,
            "files",
            files,
            "directories",
            reader.directories,
            "markers",
            markers,
            "snapshots",
            snapshotRoots,
            "start",
            start,
            "end",
            Load.getTime(),
            "status",
            "ok"));
    round.history.readAllSnapshots();
    round.writeRecord();
  }

  static Object requireResult(Map<String, Object> call) {
    if (!call.get("status").equals("ok"))
      throw new IllegalStateException("A read after the restore failed: " + call);
    return call.get("result");
  }
}
