import io.listguard.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** The undeletes, snapshots and snapshot reads of one round. */
final class HistoryCalls {
  record Snapshot(String path, String name, List<String> files, List<String> directories) {
    String getRoot() {
      return Round.join(path, ".snapshot/" + name);
    }

    String resolvePath(String livePath) {
      return getRoot() + "/" + (path.isEmpty() ? livePath : livePath.substring(path.length() + 1));
    }
  }

  final Round round;

  /** Without a retention, only the snapshots keep removed files. */
  volatile boolean hasRetention;

  /** Its sweeps race with the undeletes. */
  volatile boolean hasShortRetention;

  final List<Snapshot> snapshots = new CopyOnWriteArrayList<>(),
      deletedSnapshots = new CopyOnWriteArrayList<>();
  final List<String> seenPaths = new CopyOnWriteArrayList<>(List.of("a"));

  HistoryCalls(Round round) {
    this.round = round;
  }

  static HistoryClient pickClient() {
    return Round.pick(Load.clients).getHistoryClient();
  }

  void setUp() throws Exception {
    hasRetention = Round.draw(70);
    hasShortRetention = hasRetention && Round.draw(30);
    if (hasRetention)
      Load.clients
          .get(Load.DISCOVERING)
          .getHistoryClient()
          .setRetention(
              round.toPath(""), hasShortRetention ? Duration.ofSeconds(2) : Duration.ofDays(7));
  }

  Map<String, Object> mutateHistory() {
    seenPaths.add(round.pickExisting());
    if (hasRetention && Round.draw(65)) return undeletePath();
    var known = List.copyOf(snapshots);
    if (!known.isEmpty() && Round.draw(15 * known.size())) return deleteSnapshot(Round.pick(known));
    String path = Round.draw(50) ? "" : round.pickSubdirectory();
    var snapshot =
        new Snapshot(
            path,
            "s" + (Load.restoreCount > 0 ? round.nextId.incrementAndGet() : Round.randomInt(3)),
            selectDescendants(round.files, path),
            selectDescendants(round.directories, path));
    snapshots.add(snapshot);
    var result =
        round.record(
            Round.toMap(
                "op",
                "create_snapshot",
                "path",
                path,
                "snapshot",
                snapshot.getRoot(),
                "may_be_merged",
                round.isSeededDirectly() || Load.restoreCount > 0),
            call -> {
              pickClient().createSnapshot(round.toPath(path), snapshot.name(), Duration.ZERO);
              return null;
            });
    if (!List.of("ok", "unknown").contains(result.get("status"))) snapshots.remove(snapshot);
    return result;
  }

  static List<String> selectDescendants(List<String> paths, String ancestor) {
    return paths.stream()
        .filter(path -> ancestor.isEmpty() || path.startsWith(ancestor + "/"))
        .toList();
  }

  Map<String, Object> deleteSnapshot(Snapshot snapshot) {
    var result =
        round.record(
            Round.toMap(
                "op", "delete_snapshot", "path", snapshot.path(), "snapshot", snapshot.getRoot()),
            call -> {
              pickClient().deleteSnapshot(round.toPath(snapshot.path()), snapshot.name());
              return null;
            });
    if (List.of("ok", "NOT_FOUND").contains(result.get("status")) && snapshots.remove(snapshot))
      deletedSnapshots.add(snapshot);
    return result;
  }

  Map<String, Object> undeletePath() {
    var candidates = new ArrayList<String>();
    try {
      if (Round.draw(70))
        pickClient()
            .visitRemovals(
                round.toPath(""),
                item -> candidates.add(item.getPath().substring(round.root.length() + 2)));
    } catch (ListGuardException e) {
      candidates.clear();
    }
    String path = Round.pick(candidates.isEmpty() ? seenPaths : candidates);
    String destination =
        Round.draw(50)
            ? path
            : Round.draw(70)
                ? round.pickNewPath()
                : Round.join(round.pickNewPath(), Round.pick(round.names));
    return round.record(
        Round.toMap("op", "undelete", "path", path, "destination", destination),
        call -> {
          pickClient().undelete(round.toPath(path), round.toPath(destination), null);
          return null;
        });
  }

  void readSnapshot() {
    var known = List.copyOf(Round.draw(10) ? deletedSnapshots : snapshots);
    if (known.isEmpty()) {
      round.readOnce();
      return;
    }
    Snapshot snapshot = Round.pick(known);
    String directory =
        snapshot.directories().isEmpty() || Round.draw(60)
            ? snapshot.getRoot()
            : snapshot.resolvePath(Round.pick(snapshot.directories()));
    String file =
        snapshot.files().isEmpty()
            ? snapshot.getRoot() + "/a"
            : snapshot.resolvePath(Round.pick(snapshot.files()));
    int pageSize =
        Round.pick(round.kind.startsWith("large") ? List.of(700, 1000) : List.of(2, 5, 1000));
    switch (Round.randomInt(5)) {
      case 0 ->
          round.listJava(
              Round.pick(Load.clients),
              directory,
              Round.draw(70),
              true,
              "",
              "",
              pageSize,
              Round.draw(50));
      case 1 ->
          round.listGateway(
              directory + "/", Round.pick(List.of("", "/")), "", pageSize, Round.draw(50));
      case 2 -> round.lookUp(Round.pick(Load.clients), file);
      case 3 -> round.getJava(Round.pick(Load.clients), file);
      default -> round.getFromGateway(file);
    }
  }

  void readAllSnapshots() {
    ListGuardClient client = Load.clients.get(Load.DISCOVERING);
    for (Snapshot snapshot : snapshots)
      if (round.listJava(client, snapshot.getRoot(), true, true, "", "", 0, false).get("result")
          instanceof List<?> entries)
        for (Object entry : entries)
          if (entry.toString().contains("|"))
            round
                .getJava(client, snapshot.getRoot() + "/" + entry.toString().split("\\|")[0])
                .put("final", true);
  }
}
