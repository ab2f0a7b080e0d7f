package io.listguard.hadoop.bench;

import static io.listguard.hadoop.bench.FileNames.checkEqual;
import static io.listguard.hadoop.bench.FileNames.hashNames;

import io.listguard.hadoop.bench.ClosedLoop.Operation;
import io.listguard.hadoop.bench.ClosedLoop.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Measures and checks the metadata operations of any Hadoop FileSystem. */
public final class FsBench {
  private static final int SETUP_CALLER_COUNT = 16;
  private static final int SPREAD_DIRECTORY_COUNT = 256;

  /** Exceeds the number of files that one create task makes. */
  private static final int INDEXES_PER_TASK = 5_000_000;

  private record Child(Path directory, int index) {
    Path toPath() {
      return new Path(directory + "/" + FileNames.getName(index));
    }
  }

  private final BenchOptions options;
  private final CallerSweep sweep;
  private final List<FileSystem> fileSystems;
  private final List<CreateWorker> workers = new ArrayList<>();
  private int taskCount;

  private FsBench(BenchOptions options) throws Exception {
    this.options = options;
    sweep = new CallerSweep(options);
    while (workers.size() < options.getInteger("create-processes") - 1) {
      workers.add(new CreateWorker(options));
    }
    fileSystems = options.openFileSystems();
  }

  public static void main(String[] arguments) throws Exception {
    exitOnUncaughtFailure();
    var options = new BenchOptions(arguments);
    var bench = new FsBench(options);
    for (String phase : options.getWords("phases")) {
      switch (phase) {
        case "read" -> bench.measureReads();
        case "file" -> bench.measureFileMutations();
        case "mkdir" -> bench.measureDirectoryMutations(/* withRenames= */ false);
        case "directory" -> bench.measureDirectoryMutations(/* withRenames= */ true);
        case "tree" -> bench.measureTreeMutations();
        default -> throw new IllegalArgumentException("unknown phase " + phase);
      }
    }
    System.exit(0);
  }

  /** Some FileSystem implementations leave non-daemon threads running. */
  static void exitOnUncaughtFailure() {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              failure.printStackTrace();
              Runtime.getRuntime().halt(1);
            });
  }

  private void measureReads() throws Exception {
    int fileCount = Collections.max(options.getIntegers("sizes"));
    Path largest = fillDirectory(fileCount);
    List<Path> files =
        IntStream.range(0, fileCount)
            .mapToObj(index -> new Child(largest, index).toPath())
            .toList();
    Operation getStatus =
        (caller, index) -> {
          Path file = files.get(FileNames.scatterIndex(index, fileCount));
          checkEqual(file, true, getFileSystem(caller).getFileStatus(file).isFile());
        };
    // The first workload also pays for the compilation of the RPC layer.
    sweep.warmUp(loop -> loop.run(getStatus));
    sweep.measureRates("status", loop -> loop.run(getStatus));

    for (int entryCount : options.getIntegers("sizes")) {
      Path directory = fillDirectory(entryCount);
      long expected = hashNames(IntStream.range(0, entryCount));
      Operation list =
          (caller, index) -> checkEqual(directory, expected, hashListing(caller, directory));
      sweep.measureListingRates("list", entryCount, loop -> loop.run(list));
    }
  }

  private void measureFileMutations() throws Exception {
    createSubdirectories("warm-up", 1);
    sweep.warmUp(loop -> createFiles("warm-up", 1, loop, new ArrayList<>()));

    BlockingQueue<Child> files = new LinkedTransferQueue<>();
    Path directory = options.resolvePath("create/0");
    measureCreates("create", 1).forEach(index -> files.add(new Child(directory, index)));
    List<Path> directories = List.of(directory, createDirectory("renamed-files"));
    measureRenames("rename", directories, files);

    var remainingSteps = new AtomicInteger(sweep.getStepCount());
    Operation delete = (caller, index) -> deletePath(caller, files.remove().toPath(), false);
    sweep.measureRates(
        "delete", loop -> loop.run(files.size() / remainingSteps.getAndDecrement(), delete));
    checkDirectories(directories, files);

    measureCreates("create_spread", SPREAD_DIRECTORY_COUNT);
  }

  /** Returns the indexes of the created files. */
  private List<Integer> measureCreates(String name, int directoryCount) throws Exception {
    List<Path> directories = createSubdirectories(name, directoryCount);
    List<Integer> created = new ArrayList<>();
    sweep.measureRates(name, loop -> createFiles(name, directoryCount, loop, created));
    var hash = new LongAdder();
    ClosedLoop.runAll(
        SETUP_CALLER_COUNT,
        directoryCount,
        (caller, index) -> hash.add(hashListing(caller, directories.get(index))));
    checkEqual(name, hashNames(created.stream().mapToInt(index -> index)), hash.sum());
    return created;
  }

  /** Divides the callers of {@code loop} between this JVM and the workers. */
  private Result createFiles(
      String tree, int directoryCount, ClosedLoop loop, List<Integer> created) throws Exception {
    int processCount = Math.min(1 + workers.size(), loop.callerCount());
    List<CreateWorker.Task> tasks = new ArrayList<>();
    for (int process = 0; process < processCount; process++) {
      var share = new ClosedLoop((loop.callerCount() + process) / processCount, loop.duration());
      int firstIndex = Math.multiplyExact(taskCount++, INDEXES_PER_TASK);
      tasks.add(new CreateWorker.Task(tree, directoryCount, firstIndex, share));
    }
    long startNanos = System.nanoTime();
    for (int process = 1; process < processCount; process++) {
      workers.get(process - 1).startTask(tasks.get(process));
    }
    int[] counts = new int[processCount];
    counts[0] = tasks.get(0).run(options, fileSystems).count();
    for (int process = 1; process < processCount; process++) {
      counts[process] = workers.get(process - 1).awaitCreatedCount();
    }
    var result = new Result(IntStream.of(counts).sum(), System.nanoTime() - startNanos);
    for (int process = 0; process < processCount; process++) {
      int firstIndex = tasks.get(process).firstIndex();
      IntStream.range(firstIndex, firstIndex + counts[process]).forEach(created::add);
    }
    return result;
  }

  /** Moves {@code children} back and forth between two directories. */
  private void measureRenames(String name, List<Path> directories, BlockingQueue<Child> children)
      throws Exception {
    Operation rename =
        (caller, index) -> {
          Child source = children.take();
          Path other = directories.get(1 - directories.indexOf(source.directory()));
          var destination = new Child(other, source.index());
          renamePath(caller, source.toPath(), destination.toPath());
          children.add(destination);
        };
    sweep.measureRates(name, loop -> loop.run(rename));
    checkDirectories(directories, children);
  }

  private void measureDirectoryMutations(boolean withRenames) throws Exception {
    List<Path> parents = createSubdirectories("directories", 2);
    BlockingQueue<Child> children = new LinkedTransferQueue<>();
    var nextIndex = new AtomicInteger();
    Operation makeDirectory =
        (caller, index) -> {
          var child = new Child(parents.get(0), nextIndex.getAndIncrement());
          checkEqual(child, true, getFileSystem(caller).mkdirs(child.toPath()));
          children.add(child);
        };
    sweep.measureRates("mkdir", loop -> loop.run(makeDirectory));
    if (withRenames) {
      measureRenames("rename_dir", parents, children);
    }
  }

  private void measureTreeMutations() throws Exception {
    int fileCount = Collections.max(options.getIntegers("sizes"));
    Path[] paths = {fillDirectory(fileCount), options.resolvePath("committed")};
    Result renames =
        new ClosedLoop(1, options.getDuration("seconds"))
            .run((caller, index) -> renamePath(caller, paths[index % 2], paths[1 - index % 2]));
    CallerSweep.printRate("rename_" + fileCount, 1, renames);
    Path current = paths[renames.count() % 2];
    checkEqual(current, hashNames(IntStream.range(0, fileCount)), hashListing(1, current));

    Result delete = ClosedLoop.runAll(1, 1, (caller, index) -> deletePath(caller, current, true));
    CallerSweep.printRate("delete_" + fileCount, 1, delete);
    for (Path path : paths) {
      checkEqual("existence of " + path, false, getFileSystem(1).exists(path));
    }
  }

  private FileSystem getFileSystem(int caller) {
    return fileSystems.get(caller % fileSystems.size());
  }

  /** Returns the directory of {@code fileCount} files, which is created on first use. */
  private Path fillDirectory(int fileCount) throws Exception {
    String name = "files-" + fileCount;
    if (!getFileSystem(0).exists(options.resolvePath(name))) {
      Path directory = createDirectory(name);
      ClosedLoop.runAll(
          SETUP_CALLER_COUNT,
          fileCount,
          (caller, index) ->
              getFileSystem(0).create(new Child(directory, index).toPath(), false).close());
    }
    return options.resolvePath(name);
  }

  private List<Path> createSubdirectories(String tree, int count) throws IOException {
    List<Path> directories = new ArrayList<>();
    while (directories.size() < count) {
      directories.add(createDirectory(tree + "/" + directories.size()));
    }
    return directories;
  }

  private Path createDirectory(String name) throws IOException {
    Path directory = options.resolvePath(name);
    checkEqual("existence of " + directory, false, getFileSystem(0).exists(directory));
    checkEqual(directory, true, getFileSystem(0).mkdirs(directory));
    return directory;
  }

  private void renamePath(int caller, Path source, Path destination) throws IOException {
    checkEqual(source, true, getFileSystem(caller).rename(source, destination));
  }

  private void deletePath(int caller, Path path, boolean recursive) throws IOException {
    checkEqual(path, true, getFileSystem(caller).delete(path, recursive));
  }

  private long hashListing(int caller, Path directory) throws IOException {
    return hashNames(getFileSystem(caller).listStatus(directory));
  }

  private void checkDirectories(List<Path> directories, Collection<Child> children)
      throws IOException {
    for (Path directory : directories) {
      IntStream indexes =
          children.stream()
              .filter(child -> child.directory().equals(directory))
              .mapToInt(Child::index);
      checkEqual(directory, hashNames(indexes), hashListing(0, directory));
    }
  }
}
