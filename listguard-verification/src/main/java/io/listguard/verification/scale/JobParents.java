package io.listguard.verification.scale;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.listguard.client.ListGuardException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The directories that jobs commit into. Every tenth job gets one that is merged with the store.
 */
final class JobParents {
  static final String TEMPORARY_NAME = "_temporary";
  static final GeneratedObjects EXISTING_OBJECTS = new GeneratedObjects(2_000_000_000L, 1);

  static final int MERGED_COUNT = 10;
  private static final int AUTHORITATIVE_COUNT = 64;
  static final int DAYS_PER_TABLE = 227;

  private final AtomicInteger jobCount = new AtomicInteger();
  private final List<List<Job>> jobsByMergedParent =
      Stream.<List<Job>>generate(CopyOnWriteArrayList::new).limit(MERGED_COUNT).toList();
  private final String authoritativeRoot;
  private final int firstTable;

  JobParents(LoadGenerator generator) {
    authoritativeRoot = getAuthoritativeRoot(generator);
    firstTable = generator.getUniqueIndex() * MERGED_COUNT;
  }

  static String getAuthoritativeRoot(LoadGenerator generator) {
    return generator.getOwnPath("/tables");
  }

  private String getMergedPath(int index) {
    return NamespacePath.parse("/" + EXISTING_OBJECTS.getDirectory(firstTable + index, 0).prefix())
        .getParent()
        .toString();
  }

  /** Returns a path under which a job's directory is at depth 4 to 7. */
  private String getAuthoritativePath(int index) {
    return authoritativeRoot
        + "/database-"
        + index / 8
        + "/table-"
        + index
        + String.join("", List.of("/year=2027", "/month=01", "/day=08").subList(0, index % 4));
  }

  /** Writes one object into each directory that the simulator generates for the merged parents. */
  static void putExistingObjects(ScenarioContext context) {
    context.logProgress("writing the existing objects");
    context.putObjects(
        MERGED_COUNT * DAYS_PER_TABLE,
        index ->
            "/"
                + EXISTING_OBJECTS
                    .getDirectory(index / DAYS_PER_TABLE, index % DAYS_PER_TABLE)
                    .prefix()
                + "part-0",
        index -> new byte[1]);
    context.waitForLag();
  }

  void createDirectories(ScenarioContext context) throws ListGuardException {
    if (!context.getClient().exists(getMergedPath(MERGED_COUNT - 1))) {
      throw new ViolationException(
          Violation.Kind.INCONCLUSIVE,
          "The store needs simulator.generated-objects=" + EXISTING_OBJECTS.objectCount());
    }
    context.runCalls(
        MERGED_COUNT + AUTHORITATIVE_COUNT,
        4,
        index ->
            context
                .getClient()
                .createDirectoriesAsync(
                    (index < MERGED_COUNT
                            ? getMergedPath(index)
                            : getAuthoritativePath(index - MERGED_COUNT))
                        + "/"
                        + TEMPORARY_NAME));
  }

  Job createJob(int fileCount) {
    int number = jobCount.incrementAndGet();
    boolean merged = number % 10 == 0;
    var job =
        new Job(
            merged
                ? getMergedPath(number / 10 % MERGED_COUNT)
                : getAuthoritativePath(number % AUTHORITATIVE_COUNT),
            "job-" + number,
            fileCount,
            new JobFiles(ThreadLocalRandom.current().nextLong()));
    if (merged) {
      jobsByMergedParent.get(number / 10 % MERGED_COUNT).add(job);
    }
    return job;
  }

  boolean isInMergedParent(Job job) {
    return !job.parent.startsWith(authoritativeRoot + "/");
  }

  CompletableFuture<Void> checkMergedListing(ClientPool readers, int number) {
    String path = getMergedPath(number % MERGED_COUNT);
    Map<Job, Job.State> statesBefore = new HashMap<>();
    List<Job> jobs = jobsByMergedParent.get(number % MERGED_COUNT);
    jobs.forEach(job -> statesBefore.put(job, job.state));
    return readers
        .call(client -> client.listAsync(path))
        .thenAccept(
            listing -> {
              Set<String> actual =
                  listing.stream().map(ListingEntry::toKey).collect(Collectors.toSet());
              var expected = new ExpectedListing.Builder().addDirectory(TEMPORARY_NAME);
              IntStream.range(0, DAYS_PER_TABLE)
                  .forEach(
                      day ->
                          expected.addDirectory(
                              "day=" + Strings.padStart(Integer.toString(day), 3, '0')));
              for (Job job : jobs) {
                Job.State before = statesBefore.getOrDefault(job, Job.State.WRITING);
                Job.State after = job.state;
                boolean required = before == Job.State.COMMITTED && after == Job.State.COMMITTED;
                boolean allowed = before != Job.State.DELETED && after != Job.State.WRITING;
                if (required || (allowed && actual.contains(job.name + "/"))) {
                  expected.addDirectory(job.name);
                }
              }
              expected.build().checkListing(path, listing);
            });
  }

  /** Checks G8 for everything that the jobs wrote. */
  void checkBucket(ScenarioContext context) throws IOException {
    context.checkBucket(authoritativeRoot);
    for (int table = 0; table < MERGED_COUNT; table++) {
      context.checkBucket(getMergedPath(table) + "/" + TEMPORARY_NAME);
    }
    for (Job job : Iterables.concat(jobsByMergedParent)) {
      if (job.state == Job.State.COMMITTED) {
        context.checkBucket(job.getPath());
      } else {
        ViolationException.checkAnswer(
            "Objects under " + job.getPath(),
            false,
            context.hasObjects(job.getPath().substring(1) + "/"));
      }
    }
    ViolationException.checkAnswer(
        "The number of reserved objects",
        1,
        context.countObjects(NamespacePath.RESERVED_NAME + "/"));
  }
}
