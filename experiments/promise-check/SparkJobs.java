import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/**
 * Runs groups of three concurrent Spark jobs in random save modes on one table, while a reader
 * lists it. The rows, and every listing, must equal those of the successful jobs in one serial
 * order. The length of a file identifies its job. Arguments: ROOT_URI SEED SECONDS.
 */
public class SparkJobs {
  private static final int TASK_COUNT = 2;
  private static final List<String> FIRST_MODES =
      List.of("overwrite", "dynamic", "append", "errorifexists", "ignore");

  /** The output of "partition" and "rdd" is one partition's directory, inside that of the others. */
  private static final List<String> LATER_MODES =
      List.of("overwrite", "dynamic", "append", "partition", "rdd");

  private record Job(int id, String mode, List<Integer> days, boolean failing) {}

  /** One row in one file. */
  private record Part(int day, int jobId) {}

  public static void main(String[] arguments) throws Exception {
    SparkSession spark = SparkSession.builder().appName("SparkJobs").getOrCreate();
    spark.sparkContext().setLogLevel("OFF");
    var random = new Random(Long.parseLong(arguments[1]));
    long deadline = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[2]);
    FileSystem files = new Path(arguments[0]).getFileSystem(spark.sparkContext().hadoopConfiguration());
    ExecutorService executor = Executors.newCachedThreadPool();
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    int jobCount = 0;
    for (int tableIndex = 0; System.currentTimeMillis() < deadline; tableIndex++) {
      var table = new Path(arguments[0], "table " + tableIndex + "=é");
      List<Part> initial = listParts(files, table);
      for (int round = 0; round < 4; round++) {
        List<Job> jobs = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
          boolean repeated = index > 0 && random.nextInt(3) == 0;
          int day = random.nextInt(3);
          String mode = (round == 0 ? FIRST_MODES : LATER_MODES).get(random.nextInt(5));
          List<Integer> days = mode.matches("partition|rdd") ? List.of(day) : List.of(day, day + 1);
          jobs.add(
              new Job(
                  ++jobCount,
                  repeated ? jobs.get(0).mode() : mode,
                  repeated ? jobs.get(0).days() : days,
                  random.nextInt(8) == 0));
        }
        if (round == 3) {
          // Both write a partition that does not exist yet.
          jobs.set(0, new Job(jobs.get(0).id(), "rdd", List.of(7), false));
          jobs.set(1, new Job(jobs.get(1).id(), "dynamic", List.of(7, 8), false));
        }
        Map<Job, Future<String>> results = new LinkedHashMap<>();
        jobs.forEach(job -> results.put(job, executor.submit(() -> runJob(spark, table, job))));
        List<List<Part>> listings = new ArrayList<>(List.of(initial));
        for (boolean running = true; running; Thread.sleep(40)) {
          running = !results.values().stream().allMatch(Future::isDone);
          List<Part> listing = listParts(files, table);
          counts.merge("listings", 1, Integer::sum);
          if (!listing.equals(listings.get(listings.size() - 1))) {
            listings.add(listing);
          }
        }
        Map<Job, String> outcomes = new LinkedHashMap<>();
        for (Job job : jobs) {
          outcomes.put(job, results.get(job).get());
          counts.merge(job.mode() + " " + outcomes.get(job), 1, Integer::sum);
        }
        initial = listings.get(listings.size() - 1);
        counts.merge("groups", 1, Integer::sum);
        if (!hasSerialOrder(listings.get(0), listings, outcomes)
            || !initial.equals(readParts(spark, table, initial.isEmpty()))) {
          counts.merge("violations", 1, Integer::sum);
          System.out.println("VIOLATION " + table + " " + outcomes + " " + listings);
        }
      }
    }
    System.out.println(counts);
    System.exit(counts.containsKey("violations") ? 1 : 0);
  }

  private static String runJob(SparkSession spark, Path table, Job job) {
    String value = "repeat('x', %d)".formatted(job.id());
    String failure = "if(id = 1, raise_error('planned failure'), %s)".formatted(value);
    int firstDay = job.days().get(0);
    String partition = table + "/day=" + firstDay;
    try {
      var rows =
          spark
              .range(0, job.days().size() * TASK_COUNT, 1, TASK_COUNT)
              .selectExpr(
                  (job.failing() ? failure : value) + " AS value",
                  "cast(id %% %d AS int) + %d AS day".formatted(job.days().size(), firstDay));
      switch (job.mode()) {
        case "partition" -> rows.drop("day").write().mode("overwrite").text(partition);
        case "rdd" ->
            rows.javaRDD()
                .mapToPair(
                    row -> {
                      // The delay lets the other jobs commit first.
                      Thread.sleep(2000);
                      return new Tuple2<>(NullWritable.get(), row.getString(0));
                    })
                .saveAsNewAPIHadoopFile(partition, NullWritable.class, String.class, TextOutputFormat.class);
        default ->
            rows.write()
                .partitionBy("day")
                .mode(job.mode().equals("dynamic") ? "overwrite" : job.mode())
                .option("partitionOverwriteMode", job.mode().equals("dynamic") ? "dynamic" : "static")
                .text(table.toString());
      }
      return "succeeded";
    } catch (Exception e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).contains("The commit may have been applied")) {
          return "unknown";
        }
      }
      System.err.printf("%s in %s failed: %.300s%n", job, table, e);
      return "failed";
    }
  }

  /** Returns whether an order of the jobs leads from {@code state} through all listings. */
  private static boolean hasSerialOrder(
      List<Part> state, List<List<Part>> listings, Map<Job, String> outcomes) {
    boolean listed = !listings.isEmpty() && state.equals(listings.get(0));
    if (listed && listings.size() == 1 && !outcomes.containsValue("succeeded")) {
      return true;
    }
    List<List<Part>> remaining =
        listed && listings.size() > 1 ? listings.subList(1, listings.size()) : listings;
    for (Job job : outcomes.keySet()) {
      var others = new HashMap<>(outcomes);
      if (!others.remove(job).equals("failed")
          && !(job.mode().equals("errorifexists") && !state.isEmpty())
          && !(job.mode().equals("rdd") && state.stream().anyMatch(part -> job.days().contains(part.day())))
          && hasSerialOrder(applyJob(state, job), remaining, others)) {
        return true;
      }
    }
    return false;
  }

  private static List<Part> applyJob(List<Part> state, Job job) {
    if (job.mode().equals("ignore") && !state.isEmpty()) {
      return state;
    }
    List<Part> parts = new ArrayList<>(state);
    parts.removeIf(
        part ->
            job.mode().equals("overwrite")
                || (job.mode().matches("dynamic|partition") && job.days().contains(part.day())));
    job.days().forEach(day -> parts.addAll(Collections.nCopies(TASK_COUNT, new Part(day, job.id()))));
    return sortParts(parts);
  }

  private static List<Part> sortParts(List<Part> parts) {
    return parts.stream().sorted(Comparator.comparing(Part::day).thenComparing(Part::jobId)).toList();
  }

  private static List<Part> listParts(FileSystem files, Path table) throws Exception {
    return retryCall(
        () -> {
          List<Part> parts = new ArrayList<>();
          try {
            for (var iterator = files.listFiles(table, true); iterator.hasNext(); ) {
              var file = iterator.next();
              Path partition = file.getPath().getParent();
              if (partition.getName().startsWith("day=")
                  && !file.getPath().getName().startsWith("_")
                  && partition.getParent().getName().equals(table.getName())) {
                int day = Integer.parseInt(partition.getName().substring("day=".length()));
                parts.add(new Part(day, (int) file.getLen() - 1));
              }
            }
          } catch (FileNotFoundException e) {
            return List.of();
          }
          return sortParts(parts);
        });
  }

  private static List<Part> readParts(SparkSession spark, Path table, boolean empty) throws Exception {
    return empty
        ? List.of()
        : retryCall(
            () ->
                sortParts(
                    spark.read().text(table.toString()).collectAsList().stream()
                        .map(row -> new Part(row.getInt(1), row.getString(0).length()))
                        .toList()));
  }

  private static <T> T retryCall(Callable<T> call) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        return call.call();
      } catch (Exception e) {
        if (attempt == 30) {
          throw new IOException("A read failed " + attempt + " times", e);
        }
        Thread.sleep(500);
      }
    }
  }
}
