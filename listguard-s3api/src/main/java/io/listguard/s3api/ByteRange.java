package io.listguard.s3api;

import com.google.common.base.Strings;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A range within an object. */
public record ByteRange(long offset, long length) {
  private static final Pattern HEADER =
      Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{1,19})?|-(\\d{1,18}))");

  /** Returns null if {@code header} is not a single valid range, which HTTP says to ignore. */
  public static @Nullable ByteRange parse(@Nullable String header, long objectSize) {
    Matcher match = HEADER.matcher(Strings.nullToEmpty(header));
    if (!match.matches()) {
      return null;
    }
    long first =
        match.group(1) != null
            ? Long.parseLong(match.group(1))
            : Math.max(0, objectSize - Long.parseLong(match.group(3)));
    long last = match.group(2) != null ? Long.parseUnsignedLong(match.group(2)) : -1;
    if (last >= 0 && last < first) {
      return null;
    }
    if (first >= objectSize) {
      throw new S3Exception(
          S3Exception.Code.INVALID_RANGE,
          header + " is outside an object of " + objectSize + " bytes");
    }
    return new ByteRange(first, (last < 0 || last >= objectSize ? objectSize : last + 1) - first);
  }

  /** Passes this range of {@code source} to {@code sink}, one buffer at a time. */
  public CompletableFuture<Void> transfer(
      S3Backend.ObjectReader source, Function<ByteBuffer, CompletableFuture<Void>> sink) {
    return new RangeTransfer(source, this).transferTo(sink);
  }

  /** Writes this range of {@code source} to {@code writer}, commits it and returns the ETag. */
  public CompletableFuture<String> copy(
      S3Backend.ObjectReader source, S3Backend.ObjectWriter writer) {
    return transfer(source, writer::write)
        .thenCompose(unused -> writer.commit())
        .whenComplete((etag, failure) -> writer.abort());
  }
}
