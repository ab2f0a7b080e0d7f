package io.listguard.hadoop;

import io.listguard.client.ListGuardException;
import io.listguard.client.ListGuardOutputStream;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;

/** Reports a refused commit with Hadoop's exception types. */
final class HadoopOutputStream extends FSDataOutputStream {
  private final String path;

  HadoopOutputStream(ListGuardOutputStream output, String path, FileSystem.Statistics statistics) {
    super(output, statistics);
    this.path = path;
  }

  @Override
  public void close() throws IOException {
    try {
      super.close();
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, path);
    }
  }
}
