package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.TextFormat;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Scheduler;
import io.listguard.common.SystemScheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.verification.history.BucketChecker;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** An operator's view of a cluster: its status, its backlog and direct access to its bucket. */
public final class ClusterInspector implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CHECKSUM_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MIN_REPLICA_COUNT = 3;

  private final SystemScheduler scheduler = new SystemScheduler("inspector", 1);
  private final Set<String> directlyWrittenKeys = ConcurrentHashMap.newKeySet();
  private final ListGuardClient client;
  private final ObjectStore store;

  /** {@code environment} has the variables of {@code cluster.env}. */
  public ClusterInspector(Map<String, String> environment) {
    client = ListGuardClient.builder().environment(environment).timeout(REQUEST_TIMEOUT).build();
    store =
        new RetryingObjectStore(
            new S3ObjectStore(S3Config.fromEnvironment(environment)), scheduler, REQUEST_TIMEOUT);
  }

  /** Returns a client whose timeout outlasts a failover on a slow machine. */
  public ListGuardClient getClient() {
    return client;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  public ObjectStore getStore() {
    return store;
  }

  /** Writes the natural key of {@code path}, bypassing ListGuard. */
  public void putObject(String path, byte[] bytes) {
    putObjectAsync(path, bytes).join();
  }

  public CompletableFuture<String> putObjectAsync(String path, byte[] bytes) {
    directlyWrittenKeys.add(path.substring(1));
    return store.putObject(path.substring(1), ByteBuffer.wrap(bytes), ObjectMetadata.EMPTY, null);
  }

  public List<ObjectSummary> listObjects(String prefix) {
    List<ObjectSummary> objects = new ArrayList<>();
    String token = null;
    do {
      ListPage page =
          store.listObjects(ListRequest.ofPrefix(prefix).withContinuationToken(token)).join();
      objects.addAll(page.objects());
      token = page.nextContinuationToken();
    } while (token != null);
    return objects;
  }

  /** Returns the ETag of each object under {@code directory}, by its key with a leading slash. */
  SortedMap<String, String> listStoredEtags(String directory) {
    SortedMap<String, String> etags = new TreeMap<>();
    listObjects(NamespacePath.parse(directory).toPrefix())
        .forEach(object -> etags.put("/" + object.key(), object.etag()));
    return etags;
  }

  /** Returns the ETag of each entry under {@code directory}. A directory's path ends in a slash. */
  SortedMap<String, String> listVisibleEtags(String directory) throws ListGuardException {
    String prefix = "/" + NamespacePath.parse(directory).toPrefix();
    SortedMap<String, String> etags = new TreeMap<>();
    client
        .list(directory, ListOptions.RECURSIVE.withEtags())
        .forEach(entry -> etags.put(prefix + entry.toKey(), entry.etag()));
    return etags;
  }

  public ClusterStatus getStatus() throws ListGuardException {
    var request = AdminRequest.newBuilder().setGetClusterStatus(true).build();
    return client.sendAdmin(request, REQUEST_TIMEOUT).getClusterStatus();
  }

  /** Returns the size of the whole backlog at the reconcilers' latest scans. */
  public long countPendingItems() throws ListGuardException {
    return getStatus().getNodesList().stream()
        .mapToLong(node -> node.getReconciler().getBacklog().getPendingCount())
        .sum();
  }

  /** Scans the index. The result is empty if a node cannot finish that in time. */
  public OptionalLong countTombstones() throws ListGuardException {
    var request =
        AdminRequest.newBuilder().setGetClusterStatus(true).setIncludeSurvey(true).build();
    ClusterStatus status = client.sendAdmin(request, REQUEST_TIMEOUT).getClusterStatus();
    return status.hasSurvey()
        ? OptionalLong.of(status.getSurvey().getTombstoneCount())
        : OptionalLong.empty();
  }

  public static int countLedGroups(NodeStatus node) {
    return node.getLedPartitionsCount() + (node.getLeadsSequencer() ? 1 : 0);
  }

  @CanIgnoreReturnValue
  public ClusterStatus awaitStatus(String description, Predicate<ClusterStatus> condition)
      throws IOException {
    var request = AdminRequest.newBuilder().setGetClusterStatus(true).build();
    return pollUntil(description, request, response -> condition.test(response.getClusterStatus()))
        .getClusterStatus();
  }

  /** Waits until every member answers and none of its replicas is recovering. */
  public void awaitRecovery() throws IOException {
    awaitStatus(
        "the recovery of every replica",
        status -> status.getNodesList().stream().allMatch(ClusterInspector::isRecovered));
  }

  static boolean isRecovered(NodeStatus node) {
    return node.getError().isEmpty()
        && node.getGroupsList().stream().noneMatch(group -> group.getRole().equals("recovering"));
  }

  /** Returns when the replicas have moved. */
  void changeMembers(MembershipChange change) throws IOException {
    var request = AdminRequest.newBuilder().setChangeMembers(change).build();
    pollUntil(
        "the membership change",
        request,
        response -> response.getMembershipProgress().getComplete());
  }

  @CanIgnoreReturnValue
  private AdminResponse pollUntil(
      String description, AdminRequest request, Predicate<AdminResponse> condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + Subtree.ANSWER_TIMEOUT.toNanos();
    while (true) {
      AdminResponse response = client.sendAdmin(request, REQUEST_TIMEOUT);
      if (condition.test(response)) {
        return response;
      }
      if (System.nanoTime() > deadlineNanos) {
        throw new IOException(
            "Timeout waiting for " + description + ": " + TextFormat.shortDebugString(response));
      }
      sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  public Backlog getBacklog(String path) throws ListGuardException {
    return sendOverlay(OverlayRequest.newBuilder().setGetBacklog(path)).getBacklog();
  }

  public Explanation explainPath(String path) throws ListGuardException {
    return sendOverlay(OverlayRequest.newBuilder().setExplain(path)).getExplanation();
  }

  public OverlayResponse sendOverlay(OverlayRequest.Builder request) throws ListGuardException {
    return client.sendOverlay(request.build(), REQUEST_TIMEOUT);
  }

  /** Waits until the index reports that {@code directory} has converged, then checks the bucket. */
  public Optional<Violation> checkConvergence(String directory, Duration timeout)
      throws ListGuardException {
    return checkConvergence(directory, List.of(), timeout);
  }

  /** The work under {@code excludedPaths} must end too, but may leave problems and any objects. */
  Optional<Violation> checkConvergence(
      String directory, List<String> excludedPaths, Duration timeout) throws ListGuardException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Backlog backlog = getBacklog(directory);
      if (backlog.getConverged() || hasOnlyProblemsUnder(excludedPaths, backlog)) {
        return checkBucket(directory, excludedPaths);
      }
      if (System.nanoTime() > deadlineNanos) {
        return Optional.of(
            new Violation(
                Violation.Kind.BUCKET_NOT_CONVERGED,
                "The backlog after " + timeout + " is " + TextFormat.shortDebugString(backlog)));
      }
      sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Waits until only problems are left under {@code directory}. */
  void awaitPendingWork(String directory, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Backlog backlog = getBacklog(directory);
        hasPendingWork(backlog);
        backlog = getBacklog(directory)) {
      if (System.nanoTime() > deadlineNanos) {
        throw new IOException(
            "The backlog after " + timeout + " is " + TextFormat.shortDebugString(backlog));
      }
      sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static boolean hasPendingWork(Backlog backlog) {
    return backlog.getTruncated() || backlog.getPendingCount() > 0;
  }

  private boolean hasOnlyProblemsUnder(List<String> paths, Backlog backlog)
      throws ListGuardException {
    if (paths.isEmpty() || hasPendingWork(backlog)) {
      return false;
    }
    long problemCount = 0;
    for (String path : paths) {
      problemCount += getBacklog(path).getProblemCount();
    }
    return problemCount == backlog.getProblemCount();
  }

  /** ListGuard may leave the marker that a direct writer wrote for a non-empty directory. */
  private Optional<Violation> checkBucket(String directory, List<String> excludedPaths)
      throws ListGuardException {
    String prefix = NamespacePath.parse(directory).toPrefix();
    Predicate<String> isExcluded =
        key -> excludedPaths.stream().anyMatch(path -> ("/" + key).startsWith(path + "/"));
    List<ObjectSummary> objects = listObjects(prefix);
    Iterable<ListingEntry> entries =
        Iterables.filter(
            StagedEntries.listTree(client, prefix, objects),
            entry -> !isExcluded.test(prefix + entry.toKey()));
    Set<String> allowedMarkers = new HashSet<>();
    entries.forEach(entry -> allowedMarkers.add(prefix + BucketChecker.getParentKey(entry)));
    allowedMarkers.retainAll(directlyWrittenKeys);
    objects.removeIf(
        object -> allowedMarkers.contains(object.key()) || isExcluded.test(object.key()));
    return BucketChecker.checkObjects(prefix, entries, objects);
  }

  /** Checks that every Raft group has all of its replicas, with equal rows at one log index. */
  public Optional<Violation> checkReplicas() throws ListGuardException {
    int groupCount = getStatus().getPartitionCount() + 1;
    List<CompletableFuture<AdminResponse>> responses = new ArrayList<>();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      var request = AdminRequest.newBuilder().setCompareReplicasGroupId(groupId).build();
      responses.add(client.sendAdminAsync(request, CHECKSUM_TIMEOUT));
    }
    for (int groupId = 0; groupId < groupCount; groupId++) {
      Map<Integer, Long> checksums =
          responses.get(groupId).join().getGroupChecksums().getChecksumsByNodeMap();
      if (checksums.size() < MIN_REPLICA_COUNT || Set.copyOf(checksums.values()).size() > 1) {
        return Optional.of(
            new Violation(
                Violation.Kind.REPLICAS_DIFFER,
                "The checksums of group " + groupId + " by node are " + checksums));
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    client.close();
    store.close();
    scheduler.close();
  }
}
