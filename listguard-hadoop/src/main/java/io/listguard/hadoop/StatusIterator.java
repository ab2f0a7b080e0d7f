package io.listguard.hadoop;

import java.io.IOException;
import java.util.Iterator;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.RemoteIterator;

/** A {@link RemoteIterator} over local statuses. Hadoop's own adapter is missing from 3.3.0. */
record StatusIterator<T>(Iterator<FileStatus> statuses, Converter<T> converter)
    implements RemoteIterator<T> {

  interface Converter<T> {
    T convertStatus(FileStatus status) throws IOException;
  }

  @Override
  public boolean hasNext() {
    return statuses.hasNext();
  }

  @Override
  public T next() throws IOException {
    return converter.convertStatus(statuses.next());
  }
}
