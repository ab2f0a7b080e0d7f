package io.listguard.objectstore;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of unfinished multipart uploads.
 *
 * @param nextStartAfter where the next page starts, or null on the last page
 */
public record UploadPage(List<PendingUpload> uploads, @Nullable MultipartUpload nextStartAfter) {
  /** An upload and its creation time by the store's clock, or the epoch if that is unknown. */
  public record PendingUpload(MultipartUpload upload, Instant initiated) {}
}
