package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify hot-directory}. */
@Command(
    name = "hot-directory",
    description = "Create files in one directory from many writers, while readers list elsewhere.")
public final class HotDirectoryCommand extends ScenarioCommand {
  private static final double MAX_PARTITION_SKEW = 2;
  private static final int LISTED_DIRECTORY_SIZE = 100;
  private static final int LISTED_DIRECTORY_COUNT = 36;

  @Option(names = "--writers", description = "Writing clients (200, full: 5000).")
  private @Nullable Integer writerCount;

  @Option(names = "--readers", description = "Listing clients (100, full: 2000).")
  private @Nullable Integer readerCount;

  @Option(names = "--create-rate", description = "Offered creates a second (400, full: 10000).")
  private @Nullable Integer createRate;

  @Option(names = "--listing-rate", description = "Listings a second (100, full: 2000).")
  private @Nullable Integer listingRate;

  @Option(names = "--duration", description = "The length of each measurement (3s, full: 30s).")
  private @Nullable Duration duration;

  @Option(names = "--tasks", description = "Concurrent Spark-style tasks (200, full: 10000).")
  private @Nullable Integer taskCount;

  private record Measurement(
      double createsPerSecond, double listingP99Millis, double partitionSkew) {}

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    new Run(context).runPhases();
  }

  private final class Run {
    private final ScenarioContext context;
    private final ClientPool writers;
    private final ClientPool readers;
    private final List<CheckedDirectory> listedDirectories = new ArrayList<>();
    private final Duration phaseDuration =
        selectValue(duration, Duration.ofSeconds(3), Duration.ofSeconds(30));

    Run(ScenarioContext context) {
      this.context = context;
      writers = context.createClients(selectValue(writerCount, 200, 5000));
      readers = context.createClients(selectValue(readerCount, 100, 2000));
    }

    void runPhases() throws IOException {
      listedDirectories.addAll(
          createDirectories("listed", LISTED_DIRECTORY_COUNT, LISTED_DIRECTORY_SIZE));
      listedDirectories.forEach(listed -> listed.toggleFiles(writers, LISTED_DIRECTORY_SIZE));
      context.logProgress("listing on an idle cluster");
      runListings();
      double idleP99Millis = runListings().getP99Millis();
      context.putFigure("idle_listing_p99_ms", idleP99Millis);

      int offeredRate = selectValue(createRate, 400, 10_000);
      // Leaves room for the variance of the arrivals.
      int phaseFileCount = Math.toIntExact(offeredRate * (phaseDuration.toSeconds() * 5 / 4 + 2));
      int burstFileCount = Math.max(4000, 20 * writers.getClientCount());
      List<CheckedDirectory> hot = createDirectories("hot", 1, burstFileCount + phaseFileCount);
      int spreadCount = selectValue(null, 100, 1000);
      List<CheckedDirectory> spread =
          createDirectories("spread", spreadCount, phaseFileCount / spreadCount + 1);

      runBurst(hot.get(0), burstFileCount);
      Measurement hotResult = measureCreates("hot", hot, burstFileCount, offeredRate);
      if (!(hotResult.partitionSkew() <= MAX_PARTITION_SKEW)) {
        throw new ViolationException(
            Violation.Kind.PARTITION_OVERLOADED,
            "One partition took %.1f times the mean of the writes, expected at most %.1f"
                .formatted(hotResult.partitionSkew(), MAX_PARTITION_SKEW));
      }
      Measurement spreadResult = measureCreates("spread", spread, 0, hotResult.createsPerSecond());
      context.putFigure(
          "hot_to_spread_p99_ratio",
          hotResult.listingP99Millis() / spreadResult.listingP99Millis());
      context.putFigure("hot_to_idle_p99_ratio", hotResult.listingP99Millis() / idleP99Millis);
      runSparkTasks(selectValue(taskCount, 200, 10_000));
    }

    private List<CheckedDirectory> createDirectories(String name, int directoryCount, int fileCount)
        throws ListGuardException {
      List<CheckedDirectory> directories = new ArrayList<>();
      for (int i = 0; i < directoryCount; i++) {
        var model = new DirectoryModel("/" + name + "/" + i, fileCount, /* emptyFiles= */ true);
        directories.add(CheckedDirectory.createAuthoritative(context, model));
      }
      return directories;
    }

    /** Every writer always has a create in flight, so the directory splits under overload. */
    private void runBurst(CheckedDirectory directory, int fileCount) {
      context.logProgress("creating " + fileCount + " files in a new directory with no rate limit");
      var listings = new OpenLoop(context, 10, 4, unused -> directory.checkListing(readers));
      context.putFigure("burst_creates_per_second", directory.toggleFiles(writers, fileCount));
      listings.stop();
    }

    private Measurement measureCreates(
        String name, List<CheckedDirectory> directories, int firstFileIndex, double rate)
        throws ListGuardException {
      context.logProgress("creating %.0f files a second under /%s".formatted(rate, name));
      long[] initialWriteCounts = context.getPartitionWriteCounts();
      var creates =
          new OpenLoop(
              context,
              rate,
              writers.getClientCount(),
              number -> {
                CheckedDirectory directory = directories.get(number % directories.size());
                int fileIndex = firstFileIndex + number / directories.size();
                return directory.toggleFile(writers, fileIndex);
              });
      OpenLoop listings = startListings();
      sleepUninterruptibly(phaseDuration);
      OpenLoop.Result created = creates.stop();
      var result =
          new Measurement(
              created.callsPerSecond(),
              listings.stop().getP99Millis(),
              getPartitionSkew(initialWriteCounts));
      context.putFigure(name + "_creates_per_second", result.createsPerSecond());
      context.putFigure(name + "_create_p99_ms", created.getP99Millis());
      context.putFigure(name + "_listing_p99_ms", result.listingP99Millis());
      context.putFigure(name + "_partition_skew", result.partitionSkew());
      context.runCalls(directories.size(), 16, i -> directories.get(i).checkListing(readers));
      return result;
    }

    private OpenLoop startListings() {
      return new OpenLoop(
          context,
          selectValue(listingRate, 100, 2000),
          readers.getClientCount(),
          number -> listedDirectories.get(number % listedDirectories.size()).checkListing(readers));
    }

    @CanIgnoreReturnValue
    private OpenLoop.Result runListings() {
      OpenLoop listings = startListings();
      sleepUninterruptibly(phaseDuration.dividedBy(2));
      return listings.stop();
    }

    /** Returns the busiest partition's writes divided by the mean over all partitions. */
    private double getPartitionSkew(long[] initialWriteCounts) throws ListGuardException {
      long[] writeCounts = context.getPartitionWriteCounts();
      LongSummaryStatistics writes =
          IntStream.range(0, writeCounts.length)
              .mapToLong(partition -> writeCounts[partition] - initialWriteCounts[partition])
              .summaryStatistics();
      return writes.getMax() / writes.getAverage();
    }

    /**
     * Each task makes a directory, writes one file and renames the directory. All start at once.
     */
    private void runSparkTasks(int count) throws ListGuardException {
      String parent = "/output/_temporary";
      context.logProgress("running " + count + " tasks under " + parent);
      context.getClient().createDirectories(parent);
      long[] initialWriteCounts = context.getPartitionWriteCounts();
      OpenLoop listings = startListings();
      context.putFigure(
          "spark_tasks_per_second",
          context.runCalls(
              count, count, i -> runTask(parent + "/attempt_" + i, parent + "/task_" + i)));
      context.putFigure("spark_listing_p99_ms", listings.stop().getP99Millis());
      context.putFigure("spark_partition_skew", getPartitionSkew(initialWriteCounts));

      var expected = new ExpectedListing.Builder();
      for (int i = 0; i < count; i++) {
        expected.addDirectory("task_" + i).addFile("task_" + i + "/part", 0);
      }
      expected
          .build()
          .checkListing(parent, context.getClient().list(parent, ListOptions.RECURSIVE));
    }

    private CompletableFuture<Void> runTask(String attemptPath, String taskPath) {
      return writers
          .call(client -> client.createDirectoryAsync(attemptPath))
          .thenCompose(unused -> writers.createFile(attemptPath + "/part", new byte[0]))
          .thenCompose(unused -> writers.call(client -> client.renameAsync(attemptPath, taskPath)));
    }
  }
}
