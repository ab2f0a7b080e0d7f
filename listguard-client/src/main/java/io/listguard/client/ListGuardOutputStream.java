package io.listguard.client;

import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * The blocking form of an {@link Upload}. {@link #close} commits the file, and {@link #flush} does
 * nothing. Call {@link #abort} first if the bytes written so far are not the whole file.
 */
public final class ListGuardOutputStream extends OutputStream {
  private final Upload upload;
  private final byte[] singleByte = new byte[1];
  private volatile boolean closed;

  ListGuardOutputStream(Upload upload) {
    this.upload = upload;
  }

  @Override
  public void write(int value) throws ListGuardException {
    singleByte[0] = (byte) value;
    write(singleByte, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws ListGuardException {
    try {
      if (!upload.tryWrite(bytes, offset, length)) {
        Calls.awaitRead(upload.write(ByteBuffer.wrap(bytes, offset, length)));
      }
    } catch (Throwable e) {
      // After an interrupt the write is still running, and close() must not commit a part of it.
      var unused = upload.abort();
      throw e;
    }
  }

  /** Discards the file and closes the stream. Returns false if the stream was closed already. */
  public boolean abort() {
    boolean wasOpen = !closed;
    closed = true;
    upload.abort().join();
    return wasOpen;
  }

  @Override
  public void close() throws ListGuardException {
    if (!closed) {
      closed = true;
      Calls.awaitMutation(upload.commit());
    }
  }
}
