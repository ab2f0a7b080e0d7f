package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.KeyPaths.listAncestors;
import static io.listguard.verification.simulation.KeyPaths.stripSlash;
import static io.listguard.verification.simulation.Parameters.drawOne;
import static io.listguard.verification.simulation.RecordedCall.NEVER;

import com.google.common.base.Preconditions;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import io.listguard.verification.simulation.RecordedCall.Request;
import io.listguard.verification.simulation.VersionChecker.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Direct writers, Java clients and gateways on a few keys. Most actions follow another on a related
 * key, within the lag bound or the concurrency window or just outside them.
 *
 * <p>Invariant: mutations whose paths share a top-level name do not overlap, and none follows one
 * with an unknown outcome. Queries and direct writes overlap everything.
 */
final class DirectWriterWorkload implements Workload {
  private static final String[] DIRECTORY_NAMES = {"a", "a.b", "c"};
  private static final String EMPTY_FILE_NAME = "_SUCCESS";
  private static final String[] FILE_NAMES = {"f", "g", EMPTY_FILE_NAME};
  private static final Content EMPTY_CONTENT = new Content(0, 0);
  private static final int MAX_DEPTH = 4;

  private final Deployment deployment;
  private final SimulatedScheduler world;
  private final Parameters parameters;
  private final BucketHistory history;
  private final Consumer<Object> trace;
  private final RandomGenerator random;
  private final List<KeyClient> clients = new ArrayList<>();
  private final List<RecordedCall> calls = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();
  private final List<PendingTask> tasks = new ArrayList<>();

  /** The top-level names of the mutations in flight. The empty name stands for all. */
  private final Set<String> lockedNames = new TreeSet<>();

  private final int gatewayPercent;
  private final int directDeletePercent;
  private List<String> listedKeys = List.of();
  private int nextClientId;
  private int nextLength = 1;
  private int remainingCallCount;
  private int remainingWriteCount;
  private boolean changingMode;
  private boolean stopped;

  private record PendingTask(KeyClient client, CompletableFuture<?> result) {}

  DirectWriterWorkload(
      Deployment deployment, Parameters parameters, BucketHistory history, Consumer<Object> trace) {
    this.deployment = deployment;
    this.parameters = parameters;
    this.history = history;
    this.trace = trace;
    world = deployment.world;
    random = world.getRandom();
    gatewayPercent = drawOne(random, 0, 40, 80);
    directDeletePercent = drawOne(random, 0, 0, 15);
    while (clients.size() < parameters.clientCount()) {
      clients.add(startClient());
    }
  }

  private KeyClient startClient() {
    return new KeyClient(
        deployment,
        deployment.startClient(
            ++nextClientId,
            random.nextInt(4) == 0,
            Duration.ofSeconds(drawOne(random, 9, 150, 150, 150))));
  }

  /** Returns the calls in the order of their start. */
  List<RecordedCall> getCalls() {
    return calls;
  }

  List<Observation> getObservations() {
    return observations;
  }

  void writeInitialObjects() {
    for (int i = random.nextInt(1, 9); i > 0; i--) {
      changeKey(generateKey());
    }
    listedKeys = listDirectKeys();
  }

  private List<String> listDirectKeys() {
    return history.getOccupants().keySet().stream().filter(key -> !isReserved(key)).toList();
  }

  private static boolean isReserved(String key) {
    return key.startsWith(".listguard");
  }

  /** Few actions leave the model certain about most versions, and many reach deeper states. */
  void startRound() {
    remainingCallCount = random.nextInt(1, drawOne(random, 2, 4, 10));
    remainingWriteCount = random.nextInt(1, drawOne(random, 3, 6, 12));
    for (int i = 0; i < remainingCallCount; i++) {
      scheduleAction(() -> startCall(selectKey()));
    }
    for (int i = 0; i < remainingWriteCount / 2; i++) {
      scheduleAction(() -> startWrite(findRelatedKey(selectKey())));
    }
    scheduleAction(() -> startQuery(""));
    if (parameters.modeChangePercent() > 0
        && random.nextInt(100) < parameters.modeChangePercent()) {
      scheduleAction(this::startModeChange);
    }
  }

  /** Changes of mode overlap the other calls, but not each other. Direct writers ignore them. */
  private void startModeChange() {
    if (changingMode) {
      return;
    }
    changingMode = true;
    String key = selectKey();
    String directory = key.contains("/") && random.nextBoolean() ? selectAncestor(key) : "";
    boolean adopted = calls.stream().anyMatch(call -> call.request().kind() == Kind.ADOPT);
    Kind kind = adopted && random.nextBoolean() ? Kind.RELEASE : Kind.ADOPT;
    sendRequests(
        List.of(new Request(kind, false, directory, "", false, null)),
        outcome -> {
          changingMode = outcome == Outcome.UNKNOWN;
          scheduleAction(() -> startCall(key));
          scheduleAction(() -> startWrite(findRelatedKey(key)));
        });
  }

  void stop() {
    stopped = true;
  }

  /** Returns whether every call of the live clients has returned, and throws if one has thrown. */
  boolean isIdle() {
    tasks.removeIf(task -> !task.client().process.isAlive());
    tasks.stream().filter(task -> task.result().isDone()).forEach(task -> task.result().join());
    return tasks.stream().allMatch(task -> task.result().isDone());
  }

  @Override
  public void restartRandomClient() {
    clients.set(random.nextInt(clients.size()), startClient()).process.kill();
  }

  @Override
  public void pauseRandomClient(Duration duration) {
    selectClient().process.pause(duration);
  }

  /** Sometimes writes a key just after a node has listed, read or changed it. */
  void interfereWith(LoggedRequest request) {
    String key = request.key().replace(DirectoryMarkers.LEGACY_SUFFIX, "/");
    if (isWorkloadKey(key) && random.nextInt(100) < parameters.interferencePercent()) {
      scheduleAction(
          () -> startWrite(isDirectory(key) ? generateKeyUnder(stripSlash(key) + "/") : key));
    }
  }

  /** Nodes also list the common prefix of several names, and the prefix under a file. */
  private static boolean isWorkloadKey(String key) {
    return !key.isEmpty()
        && listAncestors(key).stream().allMatch(DirectWriterWorkload::isDirectory)
        && (isDirectory(key) || List.of(FILE_NAMES).contains(KeyPaths.getLastName(key)));
  }

  private void scheduleAction(Runnable action) {
    int lagMillis = (int) parameters.lag().toMillis();
    world.schedule(
        Parameters.drawDuration(random, 50, 1000, 6000, lagMillis, 2 * lagMillis, 4 * lagMillis),
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  private KeyClient selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private String selectKey() {
    List<String> keys = random.nextInt(3) == 0 ? listDirectKeys() : listedKeys;
    return keys.isEmpty() || random.nextInt(8) == 0
        ? generateKey()
        : keys.get(random.nextInt(keys.size()));
  }

  private static boolean isDirectory(String key) {
    return key.endsWith("/") || List.of(DIRECTORY_NAMES).contains(KeyPaths.getLastName(key));
  }

  private String generateKey() {
    return generateKeyUnder(random.nextInt(5) == 0 ? "" : generateDirectoryName() + "/");
  }

  private String generateKeyUnder(String prefix) {
    if (listAncestors(prefix).size() < 2 && random.nextInt(3) == 0) {
      return generateKeyUnder(prefix + generateDirectoryName() + "/");
    }
    if (!prefix.isEmpty() && random.nextInt(8) == 0) {
      return prefix;
    }
    boolean shadowed = parameters.shadowing() && random.nextInt(3) == 0;
    return prefix + (shadowed ? generateDirectoryName() : drawOne(random, FILE_NAMES));
  }

  private String generateDirectoryName() {
    return drawOne(random, DIRECTORY_NAMES);
  }

  /** Returns {@code key}, or a key under one of its ancestors. */
  private String findRelatedKey(String key) {
    return key.contains("/") && random.nextBoolean()
        ? generateKeyUnder(selectAncestor(key) + "/")
        : key;
  }

  private String selectAncestor(String key) {
    List<String> ancestors = listAncestors(key);
    return ancestors.get(random.nextInt(ancestors.size()));
  }

  private Content generateContent(String key) {
    return key.endsWith(EMPTY_FILE_NAME) || (key.endsWith("/") && random.nextBoolean())
        ? EMPTY_CONTENT
        : new Content(random.nextLong(), nextLength++);
  }

  private void startWrite(String key) {
    if (remainingWriteCount-- <= 0) {
      return;
    }
    changeKey(key);
    if (random.nextBoolean()) {
      scheduleAction(() -> startCall(key));
    }
    scheduleAction(() -> startQuery(key));
  }

  void writeNewContent(String key) {
    history.writeDirectly(key, generateContent(key), /* withAttributes= */ true);
  }

  private void changeKey(String key) {
    if (history.getOccupants().containsKey(key) && random.nextInt(100) < directDeletePercent) {
      history.deleteDirectly(key);
    } else {
      history.writeDirectly(
          key,
          history
              .findDirectContent(key)
              .filter(unused -> random.nextInt(4) == 0)
              .orElseGet(() -> generateContent(key)),
          /* withAttributes= */ random.nextBoolean());
    }
  }

  private void startCall(String key) {
    if (remainingCallCount <= 0) {
      return;
    }
    List<Request> requests = generateRequests(key);
    if (startRequests(requests, () -> scheduleReactions(key, requests.get(requests.size() - 1)))) {
      remainingCallCount--;
    } else {
      // A removal locks its names for seconds, while it waits for its cutoff.
      scheduleAction(() -> startCall(key));
    }
  }

  /** Starts one call, after which the workload takes no related action. */
  void startRequests(List<Request> requests) {
    Preconditions.checkState(startRequests(requests, () -> {}), "A call overlaps %s", requests);
  }

  /** Returns false if an earlier call still locks one of the top-level names. */
  private boolean startRequests(List<Request> requests, Runnable completionListener) {
    List<String> names =
        requests.stream()
            .flatMap(
                request ->
                    request.kind() == Kind.RENAME
                        ? Stream.of(request.key(), request.destination())
                        : Stream.of(request.key()))
            .map(KeyPaths::getTopLevelName)
            .toList();
    if (lockedNames.contains("")
        || (names.contains("") && !lockedNames.isEmpty())
        || names.stream().anyMatch(lockedNames::contains)) {
      return false;
    }
    lockedNames.addAll(names);
    sendRequests(
        requests.stream().map(this::addVersion).toList(),
        outcome -> {
          if (outcome != Outcome.UNKNOWN) {
            names.forEach(lockedNames::remove);
          }
          completionListener.run();
        });
    return true;
  }

  private Request addVersion(Request request) {
    return request.kind() == Kind.PUT
        ? request.withVersion(
            history.addClientVersion(
                request.key(), generateContent(request.key()), random.nextBoolean()))
        : request;
  }

  private void sendRequests(List<Request> requests, Consumer<Outcome> listener) {
    long startNanos = world.nanoTime();
    int firstIndex = calls.size();
    requests.forEach(
        request -> calls.add(new RecordedCall(startNanos, NEVER, request, Outcome.UNKNOWN)));
    trace.accept(RecordedCall.formatTime(startNanos) + " starts " + requests);
    KeyClient client = selectClient();
    Consumer<Outcome> recordOutcome =
        outcome -> {
          long endNanos = outcome == Outcome.UNKNOWN ? NEVER : world.nanoTime();
          for (int i = 0; i < requests.size(); i++) {
            calls.set(
                firstIndex + i, new RecordedCall(startNanos, endNanos, requests.get(i), outcome));
            trace.accept(calls.get(firstIndex + i));
          }
          listener.accept(outcome);
        };
    tasks.add(new PendingTask(client, client.sendRequests(requests).thenAccept(recordOutcome)));
  }

  private void scheduleReactions(String key, Request request) {
    String oldPath = stripSlash(request.key());
    String newKey =
        request.kind() == Kind.RENAME && KeyPaths.isAtOrUnder(key, oldPath)
            ? stripSlash(request.destination()) + key.substring(oldPath.length())
            : key;
    scheduleAction(() -> startWrite(findRelatedKey(random.nextInt(4) == 0 ? newKey : key)));
    if (random.nextBoolean()) {
      scheduleAction(() -> startCall(random.nextInt(3) == 0 ? key : newKey));
    }
    scheduleAction(() -> startQuery(key));
    scheduleAction(() -> startQuery(newKey));
    scheduleAction(() -> startQuery(""));
  }

  private List<Request> generateRequests(String key) {
    boolean gateway = random.nextInt(100) < gatewayPercent;
    if (random.nextInt(100) < 3 * parameters.importPercent()) {
      String directory = key.contains("/") && random.nextInt(3) > 0 ? selectAncestor(key) : "";
      return List.of(new Request(Kind.IMPORT, false, directory, "", false, null));
    }
    return key.endsWith("/") || (key.contains("/") && random.nextInt(5) < 2)
        ? generateDirectoryRequests(selectAncestor(key), gateway)
        : List.of(generateFileRequest(key, gateway));
  }

  private Request generateFileRequest(String key, boolean gateway) {
    boolean forced = random.nextInt(4) > 0;
    return switch (random.nextInt(8)) {
      case 0 -> new Request(Kind.PUT, gateway, key, "", forced, null);
      case 1 -> new Request(Kind.PUT, gateway, generateFileKey(key), "", forced, null);
      case 2, 3, 4 -> new Request(Kind.RENAME, gateway, key, generateFileKey(key), forced, null);
      default -> new Request(Kind.DELETE, gateway, key, "", forced && !gateway, null);
    };
  }

  /** Returns a file's key other than {@code key}, mostly in a directory that exists. */
  private String generateFileKey(String key) {
    return Stream.generate(() -> findRelatedKey(random.nextBoolean() ? key : selectKey()))
        .map(other -> other.substring(0, other.lastIndexOf('/') + 1) + drawOne(random, FILE_NAMES))
        .filter(other -> !other.equals(key))
        .findFirst()
        .orElseThrow();
  }

  private List<Request> generateDirectoryRequests(String path, boolean gateway) {
    String other = generateUnrelatedDirectory(path);
    String slash = gateway ? "/" : "";
    var rename =
        new Request(Kind.RENAME, gateway, path + slash, other + slash, random.nextBoolean(), null);
    return switch (random.nextInt(gateway ? 6 : 12)) {
      case 0, 1, 2, 3 -> List.of(rename);
      case 4, 5 -> List.of(new Request(Kind.DELETE, gateway, path + slash, "", false, null));
      case 6, 7 -> List.of(new Request(Kind.DELETE, false, path, "", true, null));
      case 8 -> List.of(new Request(Kind.DELETE, false, other, "", true, null), rename);
      case 9 -> List.of(new Request(Kind.CREATE_DIRECTORY, false, path, "", false, null));
      default -> List.of(new Request(Kind.CREATE_DIRECTORY, false, other, "", false, null));
    };
  }

  private String generateUnrelatedDirectory(String path) {
    return Stream.generate(
            () -> {
              String key = selectKey();
              boolean nested = key.contains("/") && random.nextInt(3) == 0;
              return (nested ? selectAncestor(key) + "/" : "") + generateDirectoryName();
            })
        .filter(
            other ->
                listAncestors(other).size() < MAX_DEPTH
                    && !KeyPaths.isAtOrUnder(other, path)
                    && !KeyPaths.isAtOrUnder(path, other))
        .findFirst()
        .orElseThrow();
  }

  private void startQuery(String key) {
    KeyClient client = selectClient();
    String directory = key.contains("/") ? selectAncestor(key) : "";
    boolean recursive = key.isEmpty() || random.nextBoolean();
    if (!key.isEmpty() && random.nextInt(100) < gatewayPercent) {
      String prefix = directory.isEmpty() ? "" : directory + "/";
      ListRequest request =
          (recursive ? ListRequest.ofPrefix(prefix) : ListRequest.ofDirectory(prefix))
              .withMaxKeys(drawOne(random, 2, 1000));
      addQuery(client, "gateway " + request, client.listThroughGateway(request));
      return;
    }
    String path = "/" + stripSlash(key);
    Call query =
        switch (key.isEmpty() ? 0 : random.nextInt(4)) {
          case 0, 1 -> new Call.ListDirectory("/" + directory, recursive);
          case 2 -> new Call.Lookup(path);
          default -> new Call.Read(path);
        };
    addQuery(
        client,
        query.toString(),
        client
            .runQuery(query)
            .thenApply(
                entries -> {
                  if (key.isEmpty() && !entries.isEmpty()) {
                    listedKeys = entries.stream().map(ListedEntry::name).toList();
                  }
                  return entries;
                }));
  }

  private void addQuery(
      KeyClient client, String query, CompletableFuture<List<ListedEntry>> result) {
    long startNanos = world.nanoTime();
    tasks.add(
        new PendingTask(
            client, result.thenAccept(entries -> addObservation(startNanos, query, entries))));
  }

  void addObservation(long startNanos, String query, List<ListedEntry> entries) {
    var observation = new Observation(startNanos, world.nanoTime(), query, entries);
    observations.add(observation);
    trace.accept(observation);
  }
}
