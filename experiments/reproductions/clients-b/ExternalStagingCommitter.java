import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;

/** Stages a job beside its output, so that concurrent jobs do not share OUTPUT/_temporary. It inherits both commits. */
public class ExternalStagingCommitter extends FileOutputCommitter {
  private final Path stagingDirectory;
  private final TaskAttemptContext task;

  public ExternalStagingCommitter(Path output, TaskAttemptContext task) throws IOException {
    super(output, task);
    this.task = task;
    stagingDirectory = new Path(output.getParent(), "_staging-" + task.getConfiguration().get("spark.sql.sources.writeJobUUID"));
  }

  @Override
  public Path getJobAttemptPath(JobContext context) {
    return stagingDirectory;
  }

  @Override
  protected Path getJobAttemptPath(int attempt) {
    return stagingDirectory;
  }

  @Override
  public Path getTaskAttemptPath(TaskAttemptContext context) {
    // The superclass's constructor calls this method.
    return stagingDirectory == null ? new Path("/unused") : new Path(stagingDirectory, PENDING_DIR_NAME + "/" + context.getTaskAttemptID());
  }

  @Override
  public Path getWorkPath() {
    return getTaskAttemptPath(task);
  }

  @Override
  @SuppressWarnings("deprecation")
  public void cleanupJob(JobContext context) throws IOException {
    stagingDirectory.getFileSystem(context.getConfiguration()).delete(stagingDirectory, true);
  }
}
