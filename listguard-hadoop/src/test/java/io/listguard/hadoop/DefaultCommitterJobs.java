package io.listguard.hadoop;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/**
 * A Spark program without ListGuard's committer settings. For each write it prints which committer
 * ran and the output's row count. Usage: {@code DIRECTORY}
 */
public final class DefaultCommitterJobs {
  private static volatile Path directory;
  private static volatile String committerName;

  private final SparkSession spark;

  private interface Write {
    void writeTo(String path) throws Exception;
  }

  /** Copies each line to the main output and to a named one. */
  public static final class CopyingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
      var outputs = new MultipleOutputs<>(context);
      while (context.nextKeyValue()) {
        context.write(context.getCurrentKey(), context.getCurrentValue());
        outputs.write("copy", context.getCurrentKey(), recordCommitter(0));
      }
      outputs.close();
    }
  }

  private DefaultCommitterJobs(SparkSession spark) {
    this.spark = spark;
  }

  public static void main(String[] arguments) throws Exception {
    directory = new Path(arguments[0]);
    SparkSession spark =
        SparkSession.builder()
            .config("spark.sql.warehouse.dir", arguments[0])
            .config("spark.hadoop.validateOutputSpecs", "false")
            .getOrCreate();
    try {
      new DefaultCommitterJobs(spark).runWrites();
    } finally {
      spark.stop();
    }
  }

  /** Runs in a task. Only the atomic committer stages a job beside its output. */
  public static String recordCommitter(long unusedRowId) throws IOException {
    FileSystem fileSystem = directory.getFileSystem(new Configuration());
    committerName =
        fileSystem.globStatus(new Path(directory, "_temporary-*")).length > 0 ? "atomic" : "stock";
    return committerName;
  }

  private void runWrites() throws Exception {
    for (String format : List.of("parquet", "orc", "text")) {
      runWrite(format, format, path -> createWriter().format(format).save(path));
    }
    runWithOption("stock_algorithm", "mapreduce.fileoutputcommitter.algorithm.version", "2");
    runWithOption(
        "own_committer",
        "spark.sql.parquet.output.committer.class",
        FileOutputCommitter.class.getName());
    runWithOption(
        "own_factory",
        CommitterDefaults.FACTORY_KEY,
        "org.apache.hadoop.mapreduce.lib.output.FileOutputCommitterFactory");
    runWithOption("summary", "parquet.summary.metadata.level", "ALL");

    runWrite("custom_location", "parquet", this::overwriteCustomLocation);
    runWrite("rdd", "text", this::saveRdd);
    runWrite("rdd", "text", this::saveRdd);
    runWrite("mapreduce", "text", this::runMapReduce);

    spark
        .conf()
        .set(
            "spark.sql.sources.commitProtocolClass",
            "org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol");
    runWrite("own_protocol", "parquet", path -> createWriter().parquet(path));
    runWrite("own_protocol_text", "text", path -> createWriter().text(path));
    System.out.println(spark.conf().get("spark.sql.sources.useListFilesFileSystemList", "none"));
  }

  private void runWithOption(String name, String key, String value) throws Exception {
    runWrite(name, "parquet", path -> createWriter().option(key, value).parquet(path));
  }

  private void runWrite(String name, String format, Write write) throws Exception {
    String path = directory + "/" + name;
    write.writeTo(path);
    System.out.println(
        name + " " + committerName + " " + spark.read().format(format).load(path).count());
  }

  private static String selectRows() {
    return "SELECT reflect('%s', 'recordCommitter', id) AS value FROM range(0, 2, 1, 2)"
        .formatted(DefaultCommitterJobs.class.getName());
  }

  private DataFrameWriter<Row> createWriter() {
    return spark.sql(selectRows()).write();
  }

  private void overwriteCustomLocation(String path) {
    spark.sql("CREATE TABLE moved (value STRING, day INT) USING parquet PARTITIONED BY (day)");
    spark.sql("ALTER TABLE moved ADD PARTITION (day=1) LOCATION '" + path + "'");
    spark.sql("INSERT OVERWRITE moved PARTITION (day=1) " + selectRows());
  }

  private void saveRdd(String path) {
    JavaSparkContext.fromSparkContext(spark.sparkContext())
        .parallelize(List.of(1, 2), 2)
        .mapToPair(id -> new Tuple2<>(id, recordCommitter(id)))
        .saveAsNewAPIHadoopFile(path, Integer.class, String.class, TextOutputFormat.class);
  }

  private void runMapReduce(String path) throws Exception {
    Job job = Job.getInstance();
    job.setMapperClass(CopyingMapper.class);
    job.setNumReduceTasks(0);
    MultipleOutputs.addNamedOutput(
        job, "copy", TextOutputFormat.class, LongWritable.class, String.class);
    FileInputFormat.addInputPath(job, new Path(directory, "text"));
    FileOutputFormat.setOutputPath(job, new Path(path));
    if (!job.waitForCompletion(/* verbose= */ false)) {
      throw new IOException("The job failed: " + job.getStatus());
    }
  }
}
