package io.listguard.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.BaseEncoding;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.NamespacePath;
import io.listguard.s3api.S3Exception;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The content of an upload id.
 *
 * @param hiddenHeaders the upload's attributes that a HEAD of the staging object does not return
 */
record UploadId(MultipartUpload staged, Map<String, String> hiddenHeaders) {
  private static final List<String> HIDDEN_NAMES =
      List.of(ObjectMetadata.TAGGING, ObjectMetadata.ENCRYPTION_CONTEXT);
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  static UploadId of(MultipartUpload staged, ObjectMetadata metadata) {
    return new UploadId(staged, Maps.filterKeys(metadata.headers(), HIDDEN_NAMES::contains));
  }

  /** Neither a key nor a header can contain NUL. */
  MultipartUpload format(String key) {
    var text = new StringBuilder(String.join("\n", staged.key(), staged.uploadId(), key));
    HIDDEN_NAMES.forEach(name -> text.append('\0').append(hiddenHeaders.getOrDefault(name, "")));
    return new MultipartUpload(key, ENCODING.encode(text.toString().getBytes(UTF_8)));
  }

  static UploadId parse(MultipartUpload upload) {
    String id = upload.uploadId();
    String text = ENCODING.canDecode(id) ? new String(ENCODING.decode(id), UTF_8) : "";
    List<String> sections = Splitter.on('\0').splitToList(text);
    String[] fields = sections.get(0).split("\n", 3);
    if (fields.length != 3
        || sections.size() > 1 + HIDDEN_NAMES.size()
        || !fields[2].equals(upload.key())
        || !fields[0].startsWith(NamespacePath.RESERVED_NAME + "/")) {
      throw new S3Exception(S3Exception.Code.NO_SUCH_UPLOAD, "No upload " + id);
    }
    Map<String, String> headers = new HashMap<>();
    for (int index = 1; index < sections.size(); index++) {
      headers.put(HIDDEN_NAMES.get(index - 1), sections.get(index));
    }
    headers.values().removeIf(String::isEmpty);
    return new UploadId(new MultipartUpload(fields[0], fields[1]), headers);
  }
}
