package io.listguard.verification.simulation;

import com.google.common.base.Preconditions;
import io.listguard.common.Futures;
import java.util.Collections;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import picocli.CommandLine;

/** Runs a range of seeds in parallel. {@code bin/simulate} starts it. */
@CommandLine.Command(
    name = "simulate",
    description = "Runs the deterministic simulation.",
    showDefaultValues = true)
public final class SimulationRunner implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 5000;

  @CommandLine.Parameters(index = "0", paramLabel = "FIRST_SEED")
  long firstSeed;

  @CommandLine.Parameters(index = "1", arity = "0..1", paramLabel = "SEED_COUNT")
  long seedCount = 1;

  @CommandLine.Option(names = "--step", description = "The difference between consecutive seeds.")
  long seedStep = 1;

  @CommandLine.Option(names = "--threads", description = "The number of concurrent seeds.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @CommandLine.Option(
      names = "--max-failures",
      description = "Starts no seed after this many have failed.")
  int maxFailureCount = 20;

  @CommandLine.Option(
      names = "--trace",
      description = "Prints every fault, call and store request.")
  boolean tracing;

  @CommandLine.Option(
      names = "--no-faults",
      description = "Injects no random fault, which makes the checks of direct writers stricter.")
  boolean faultFree;

  private final Map<String, Long> totals = new TreeMap<>();
  private long startedCount;
  private long finishedCount;
  private long failureCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationRunner()).execute(arguments));
  }

  @Override
  public Integer call() {
    Preconditions.checkArgument(
        seedCount > 0 && threadCount > 0 && maxFailureCount > 0,
        "SEED_COUNT, --threads and --max-failures must be positive");
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      Futures.runAll(
              Collections.nCopies(threadCount, executor),
              pool -> CompletableFuture.runAsync(this::runSeeds, pool))
          .join();
    } finally {
      executor.shutdown();
    }
    printTotals();
    return failureCount == 0 ? 0 : 1;
  }

  private void runSeeds() {
    for (OptionalLong seed = takeSeed(); seed.isPresent(); seed = takeSeed()) {
      // Log lines carry the thread's name.
      Thread.currentThread().setName("seed-" + seed.getAsLong());
      addReport(
          Simulation.runSeed(
              seed.getAsLong(), faultFree ? Parameters::withoutFaults : UnaryOperator.identity()));
    }
  }

  private synchronized OptionalLong takeSeed() {
    return startedCount < seedCount && failureCount < maxFailureCount
        ? OptionalLong.of(firstSeed + seedStep * startedCount++)
        : OptionalLong.empty();
  }

  private synchronized void addReport(Simulation.Report report) {
    if (tracing) {
      report.trace().forEach(System.out::println);
    }
    if (!report.violations().isEmpty()) {
      failureCount++;
      System.out.println(report.describeFailure().replace('\n', ' '));
    }
    report.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (++finishedCount % PROGRESS_INTERVAL == 0 && finishedCount < seedCount) {
      printTotals();
    }
  }

  private synchronized void printTotals() {
    System.out.printf("%d seeds, %d failed, %s%n", finishedCount, failureCount, totals);
  }
}
