package io.listguard.verification.scale;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.ValueType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code listguard bench large-directory}. docs/internals/benchmarks.md defines the workloads. */
@Command(name = "large-directory", description = "List, commit and fill large directories.")
public final class LargeDirectoryCommand extends ScenarioCommand {
  /** In the order in which they run. The last two leave work for the reconciler. */
  private enum Workload {
    NEW_READERS,
    FIRST_LISTINGS,
    REPEATED_LISTINGS,
    COMMITS,
    CREATES;

    @Override
    public String toString() {
      return ValueType.formatConstant(this);
    }
  }

  @Option(
      names = "--workloads",
      split = ",",
      paramLabel = "WORKLOAD",
      description = "The workloads to run.")
  private Set<Workload> workloads = EnumSet.allOf(Workload.class);

  @Option(names = "--files", description = "Files in a listed directory (2000, full: 100000).")
  private @Nullable Integer fileCount;

  @Option(names = "--writers", description = "Writing clients (100, full: 5000).")
  private @Nullable Integer writerCount;

  @Option(names = "--readers", description = "Reading clients (50, full: 2000).")
  private @Nullable Integer readerCountOption;

  @Option(
      names = "--first-listing-rate",
      split = ",",
      paramLabel = "N",
      description = "First listings a second (50, full: 500). Commits run under the first rate.")
  private @Nullable List<Integer> firstListingRates;

  @Option(
      names = "--repeated-listing-rate",
      split = ",",
      paramLabel = "N",
      description = "Repeated listings a second (200, full: 5000).")
  private @Nullable List<Integer> repeatedListingRates;

  @Option(names = "--commit-rate", description = "Directory renames a second.")
  private int commitRate = 50;

  @Option(
      names = "--create-rate",
      split = ",",
      paramLabel = "N",
      description = "Creates a second (400, full: 10000,50000).")
  private @Nullable List<Integer> createRates;

  @Option(names = "--warm-up", description = "Unmeasured time of each workload (1s, full: 10s).")
  private @Nullable Duration warmUp;

  @Option(names = "--duration", description = "Measured time at each rate (2s, full: 20s).")
  private @Nullable Duration duration;

  @Mixin private LoadGenerator generator = new LoadGenerator();

  @Override
  LoadGenerator getGenerator() {
    return generator;
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    var run = new Run(context);
    for (Workload workload : EnumSet.copyOf(workloads)) {
      switch (workload) {
        case NEW_READERS -> run.measureNewReaders();
        case FIRST_LISTINGS -> run.measureFirstListings();
        case REPEATED_LISTINGS -> run.measureRepeatedListings();
        case COMMITS -> run.measureCommits();
        case CREATES -> run.measureCreates();
      }
    }
  }

  private final class Run {
    private final ScenarioContext context;
    private final ClientPool writers;
    private final RateSweep sweep;
    private final int readerCount = generator.getShare(selectValue(readerCountOption, 50, 2000));
    private final List<Integer> listingRates =
        selectValue(firstListingRates, List.of(50), List.of(500));

    /** One committed directory for each name style. */
    private final List<CommittedDirectory> directories = new ArrayList<>();

    private int parentCount;

    Run(ScenarioContext context) {
      this.context = context;
      writers =
          context.createClients(
              generator.getShare(selectValue(writerCount, 100, 5000)), index -> false);
      sweep =
          new RateSweep(
              context,
              selectValue(warmUp, Duration.ofSeconds(1), Duration.ofSeconds(10)),
              selectValue(duration, Duration.ofSeconds(2), Duration.ofSeconds(20)));
    }

    private String takeParentPath() {
      return generator.getSharedPath("/bench") + "/warehouse/table-" + parentCount++;
    }

    private ClientPool createReaders(boolean cacheListings) {
      return context.createClients(readerCount, index -> cacheListings);
    }

    private CommittedDirectory commitDirectory(JobFiles.NameStyle style) throws IOException {
      var directory =
          new CommittedDirectory(
              context,
              writers,
              takeParentPath() + "-" + generator.number,
              JobFiles.withStyle(style),
              selectValue(fileCount, 2000, 100_000));
      context.getBarrier().waitForAll();
      directory.renameAgain(writers).join();
      return directory;
    }

    private void prepareDirectories() throws IOException {
      if (directories.isEmpty()) {
        for (JobFiles.NameStyle style : JobFiles.NameStyle.values()) {
          directories.add(commitDirectory(style));
        }
      }
    }

    private CommittedDirectory getDirectory(int number) {
      return directories.get(number % directories.size());
    }

    void measureNewReaders() throws IOException {
      try (ClientPool readers = createReaders(/* cacheListings= */ false)) {
        listFromAll(readers, commitDirectory(JobFiles.NameStyle.SPARK), "warm_up");
        for (JobFiles.NameStyle style : JobFiles.NameStyle.values()) {
          CommittedDirectory directory = commitDirectory(style);
          listFromAll(readers, directory, ValueType.formatConstant(style));
          directories.add(directory);
        }
      }
    }

    private void listFromAll(ClientPool readers, CommittedDirectory directory, String name) {
      var firstEndNanos = new CompletableFuture<Long>();
      long startNanos = System.nanoTime();
      context.runCalls(
          readerCount,
          readerCount,
          unused ->
              directory
                  .checkListing(readers.takeNextClient())
                  .thenRun(() -> firstEndNanos.complete(System.nanoTime())));
      long endNanos = System.nanoTime();
      String prefix = "new_readers_" + name;
      context.putFigure(prefix + "_first_ms", (firstEndNanos.join() - startNanos) / 1e6);
      context.putFigure(prefix + "_last_ms", (endNanos - startNanos) / 1e6);
    }

    void measureFirstListings() throws IOException {
      prepareDirectories();
      try (ClientPool readers = createReaders(/* cacheListings= */ false)) {
        RateSweep.Step listings = createListings(readers);
        sweep.measureRates("first_listings", listingRates, readerCount, () -> listings);
      }
    }

    void measureRepeatedListings() throws IOException {
      prepareDirectories();
      try (ClientPool readers = createReaders(/* cacheListings= */ true)) {
        RateSweep.Step listings = createListings(readers);
        context.runCalls(readerCount, 64, unused -> listings.startCall());
        List<Integer> rates = selectValue(repeatedListingRates, List.of(200), List.of(5000));
        sweep.measureRates("repeated_listings", rates, readerCount, () -> listings);
      }
    }

    /** The readers take turns, and each always lists the same directory. */
    private RateSweep.Step createListings(ClientPool readers) {
      List<ListGuardClient> clients =
          Stream.generate(readers::takeNextClient).limit(readerCount).toList();
      var callCount = new AtomicInteger();
      return () -> {
        int readerIndex = callCount.getAndIncrement() % readerCount;
        return getDirectory(readerIndex).checkListing(clients.get(readerIndex));
      };
    }

    void measureCommits() throws IOException {
      prepareDirectories();
      try (ClientPool readers = createReaders(/* cacheListings= */ false)) {
        var listings =
            new OpenLoop(
                context,
                listingRates.get(0),
                readerCount,
                number ->
                    CompletableFuture.allOf(
                        getDirectory(number).checkOldName(readers.takeNextClient()),
                        getDirectory(number).checkListing(readers.takeNextClient())));
        var callCount = new AtomicInteger();
        RateSweep.Step commits =
            () -> getDirectory(callCount.getAndIncrement()).renameAgain(writers);
        sweep.measureRates("commits", List.of(commitRate), writers.getClientCount(), () -> commits);
        OpenLoop.Result listed = listings.stop();
        context.putFigure("listings_during_commits_per_second", listed.callsPerSecond());
        context.putFigure("listings_during_commits_p99_ms", listed.getP99Millis());
      }
    }

    void measureCreates() throws IOException {
      sweep.measureRates(
          "creates",
          selectValue(createRates, List.of(400), List.of(10_000, 50_000)),
          writers.getClientCount(),
          () -> new Creates(takeParentPath()));
    }

    /**
     * Fills a new directory, together with the other generators. The listing of this generator's
     * names must then be exactly its acknowledged files.
     */
    private final class Creates implements RateSweep.Step {
      private final String path;
      private final String namePrefix = generator.count == 1 ? "" : generator.number + "-";
      private final JobFiles files = JobFiles.withStyle(JobFiles.NameStyle.SPARK);
      private final AtomicInteger createCount = new AtomicInteger();
      private final LongAdder digest = new LongAdder();

      Creates(String path) throws ListGuardException {
        this.path = path;
        context.getClient().createDirectories(path);
      }

      @Override
      public CompletableFuture<Void> startCall() {
        String name = namePrefix + files.getName(createCount.getAndIncrement());
        return writers
            .takeNextClient()
            .putAsync(path + "/" + name, new byte[0], CreateOptions.EXCLUSIVE)
            .thenRun(() -> digest.add(ListingDigest.hashEntry(name, 0)));
      }

      @Override
      public void checkResult() throws ListGuardException {
        ViolationException.checkAnswer(
            "The digest of " + path,
            digest.sum(),
            ListingDigest.hashListing(
                writers
                    .takeNextClient()
                    .list(path, ListOptions.CHILDREN.withNamePrefix(namePrefix))));
        context.addCount("checked_create_count", createCount.get());
      }
    }
  }
}
