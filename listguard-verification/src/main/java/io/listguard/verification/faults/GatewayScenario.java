package io.listguard.verification.faults;

import static io.listguard.verification.faults.Scenarios.getRandom;
import static io.listguard.verification.faults.Scenarios.pickElement;

import com.google.common.base.Ascii;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.verification.faults.GatewayCalls.ListVersion;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Conflicting calls through the gateway and the Java client, in the history of one subtree.
 *
 * <p>Invariant: every directory holds a file that no call deletes. So the gateway neither creates
 * nor removes a parent, and each request but a copy is one step of the model.
 */
final class GatewayScenario {
  /** A run needs one successful request of each type. */
  private static final List<String> REQUEST_TYPES =
      List.of("put", "copy", "deleteobject", "rename", "read", "list_v1", "list_v2");

  /** The client id in a history. A listing adds its version, 1 or 2. */
  private static final int GATEWAY_CLIENT_ID = 1000;

  private static final int CALLS_PER_WRITER = 100;
  private static final double JAVA_CLIENT_SHARE = 0.25;
  private static final List<String> DIRECTORIES = List.of("", "/a", "/c");
  private static final List<String> FILE_NAMES = List.of("a.b", "b", "d");

  /** One directory has either name. Nothing is written into it. */
  private static final List<String> RENAMED_DIRECTORIES = List.of("/_temporary", "/output");

  private final Map<String, Content> contentsByEtag = new ConcurrentHashMap<>();
  private final GatewayCalls gateway;
  private final Findings findings;
  private final Subtree subtree;
  private final RandomCalls contents;

  private GatewayScenario(GatewayCalls gateway, Findings findings, Subtree subtree) {
    this.gateway = gateway;
    this.findings = findings;
    this.subtree = subtree;
    contents = new RandomCalls(subtree.path());
  }

  /** Adds a worker whose calls race each other, and one whose calls race the reconciler. */
  static void addWorkers(FaultRun run, boolean retries) {
    REQUEST_TYPES.forEach(type -> run.requireCount(formatCountName(type)));
    var gateway = new GatewayCalls(S3HttpClient.connectToGateway(run.getEnvironment()), retries);
    for (Duration maxThinkTime : List.of(Duration.ofMillis(50), run.getLagBound())) {
      run.addWorkers(
          workload ->
              workload.startWorker(
                  subtree ->
                      new GatewayScenario(gateway, run.getFindings(), subtree)
                          .runCalls(workload, maxThinkTime)));
    }
  }

  private void runCalls(Workload workload, Duration maxThinkTime) {
    if (!createDirectories()) {
      return;
    }
    workload.runThreads(
        Scenarios.WRITER_COUNT,
        () -> {
          for (int i = 0; i < CALLS_PER_WRITER && !workload.isStopRequested(); i++) {
            // A mutation with an unknown outcome stays concurrent, so it uses up this writer.
            if (executeRandomCall() instanceof Result.Unknown) {
              return;
            }
            Scenarios.sleepUpTo(maxThinkTime);
          }
        });
  }

  /** Returns false after an unknown outcome, which could create an empty directory at any time. */
  private boolean createDirectories() {
    return Stream.concat(DIRECTORIES.stream(), Stream.of(RENAMED_DIRECTORIES.get(0)))
        .map(name -> subtree.path() + name)
        .<Call>flatMap(
            path ->
                Stream.of(
                    new Call.CreateDirectory(path),
                    new Call.Put(path + "/kept", generateContent(), false)))
        .allMatch(call -> subtree.executeCall(call).isAnswer());
  }

  private Result executeRandomCall() {
    String path = generateFilePath();
    return switch (getRandom().nextInt(12)) {
      case 0, 1 -> executeCall(new Call.Put(path, generateContent(), getRandom().nextBoolean()));
      case 2 -> executeOnGateway(new Call.DeleteObject(path));
      case 3, 4 ->
          executeCall(new Call.Rename(path, generateOtherPath(path), getRandom().nextBoolean()));
      case 5 -> {
        int sourceIndex = getRandom().nextInt(2);
        yield executeCall(
            new Call.Rename(
                subtree.path() + RENAMED_DIRECTORIES.get(sourceIndex),
                subtree.path() + RENAMED_DIRECTORIES.get(1 - sourceIndex),
                false));
      }
      case 6, 7, 8 -> readAndWrite(path);
      default -> listDirectory();
    };
  }

  /** Finds the version at {@code path}, and then copies it or conditionally replaces it. */
  private Result readAndWrite(String path) {
    Result result =
        executeCall(getRandom().nextBoolean() ? new Call.Lookup(path) : new Call.Read(path));
    if (!(result instanceof Result.FoundFile file)) {
      return result;
    }
    Content content = contentsByEtag.get(file.etag());
    // A retry would read the source again, and the history has one read for each copy.
    return content == null || gateway.retries() || getRandom().nextBoolean()
        ? executeCall(new Call.ConditionalPut(path, generateContent(), file.etag()))
        : copyFile(path, content);
  }

  /** A copy is a read and a put, each at its own instant during the request. */
  private Result copyFile(String source, Content content) {
    String destination = generateOtherPath(source);
    Consumer<Result> recordRead =
        subtree.history().startCall(GATEWAY_CLIENT_ID, new Call.Read(source));
    var refused = new Result.Refused(ErrorCode.NOT_FOUND);
    return recordRequest(
        "copy",
        GATEWAY_CLIENT_ID,
        new Call.Put(destination, content, true),
        () -> {
          Result result = gateway.copyObject(source, content.computeEtag(), destination, Map.of());
          recordRead.accept(
              result instanceof Result.Applied
                  ? new Result.FoundFile(content.length(), content.computeEtag())
                  : result);
          return result instanceof Result.Rejected ? refused : result;
        });
  }

  private Result listDirectory() {
    boolean recursive = getRandom().nextBoolean();
    var list =
        new Call.ListDirectory(
            subtree.path() + pickElement(DIRECTORIES),
            recursive,
            /* pageSize= */ getRandom().nextInt(4),
            /* startAfter= */ recursive || getRandom().nextBoolean()
                ? ""
                : pickElement(FILE_NAMES));
    ListVersion version = pickElement(List.of(ListVersion.values()));
    int clientId = GATEWAY_CLIENT_ID + (version == ListVersion.V1 ? 1 : 2);
    return recordRequest(
        "list_" + version, clientId, list, () -> gateway.listObjects(list, version));
  }

  private Result executeCall(Call call) {
    return getRandom().nextDouble() < JAVA_CLIENT_SHARE
        ? subtree.executeCall(call)
        : executeOnGateway(call);
  }

  private Result executeOnGateway(Call call) {
    return recordRequest(
        call.getClass().getSimpleName(), GATEWAY_CLIENT_ID, call, () -> gateway.executeCall(call));
  }

  private Result recordRequest(String type, int clientId, Call call, Supplier<Result> request) {
    Consumer<Result> recordResult = subtree.history().startCall(clientId, call);
    Result result = request.get();
    recordResult.accept(result);
    if (result.isAnswer() && !(result instanceof Result.Rejected)) {
      findings.incrementCount(formatCountName(type));
    }
    return Subtree.delayRetry(result);
  }

  private static String formatCountName(String requestType) {
    return "gateway_" + Ascii.toLowerCase(requestType) + "_count";
  }

  private Content generateContent() {
    Content content = contents.generateContent(getRandom());
    contentsByEtag.put(content.computeEtag(), content);
    return content;
  }

  private String generateFilePath() {
    return subtree.path() + pickElement(DIRECTORIES) + "/" + pickElement(FILE_NAMES);
  }

  private String generateOtherPath(String path) {
    return Stream.generate(this::generateFilePath)
        .filter(other -> !other.equals(path))
        .findFirst()
        .orElseThrow();
  }
}
