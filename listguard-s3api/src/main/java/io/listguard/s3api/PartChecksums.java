package io.listguard.s3api;

import com.google.common.base.Splitter;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.s3.XmlElement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Lets a server without state verify the part checksums that a completion repeats. The id of an
 * upload with a checksum algorithm has a prefix. The ETag of each of its parts, which is opaque to
 * clients, ends with the checksums that were verified when the part arrived.
 */
final class PartChecksums {
  private static final String UPLOAD_ID_PREFIX = "checksums.";
  private static final char SEPARATOR = '~';

  private PartChecksums() {}

  static String formatUploadId(RequestHead creation, String backendId) {
    return creation.headers().contains("x-amz-checksum-algorithm")
        ? UPLOAD_ID_PREFIX + backendId
        : backendId;
  }

  static boolean isEnabled(String uploadId) {
    return uploadId.startsWith(UPLOAD_ID_PREFIX);
  }

  static String getBackendId(String uploadId) {
    return isEnabled(uploadId) ? uploadId.substring(UPLOAD_ID_PREFIX.length()) : uploadId;
  }

  static String formatEtag(String backendEtag, Map<String, String> verifiedChecksums) {
    return verifiedChecksums.values().stream()
        .map(checksum -> SEPARATOR + checksum)
        .collect(Collectors.joining("", backendEtag, ""));
  }

  /** Returns the backend's part, or throws if {@code part} has a checksum that was not verified. */
  static UploadedPart parsePart(XmlElement part) {
    int partNumber = Integer.parseInt(part.getText("PartNumber").strip());
    List<String> fields =
        Splitter.on(SEPARATOR).splitToList(RequestHead.unquoteEtag(part.getText("ETag")));
    for (Checksum checksum : Checksum.values()) {
      String value = part.findText(checksum.getElementName());
      if (value != null && !value.isEmpty() && fields.indexOf(value.strip()) < 1) {
        throw new S3Exception(
            S3Exception.Code.INVALID_PART,
            ("%s of part %d is not the one that the part was uploaded with, or the upload was"
                    + " created without x-amz-checksum-algorithm")
                .formatted(checksum.getElementName(), partNumber));
      }
    }
    return new UploadedPart(partNumber, fields.get(0));
  }
}
