package io.listguard.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.s3api.S3Exception;
import java.util.Base64;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class UploadIdTest {
  private static final MultipartUpload STAGED = new MultipartUpload(".listguard/staging/1", "id");

  @Property(seed = "1")
  void idIsValidOnlyForItsKey(@ForAll String name, @ForAll String tag) {
    String key = "\n" + name.replace('\0', ' ');
    var id = new UploadId(STAGED, Map.of(ObjectMetadata.TAGGING, "a=" + tag.replace('\0', ' ')));
    assertThat(UploadId.parse(id.format(key))).isEqualTo(id);
    assertThatThrownBy(
            () -> UploadId.parse(new MultipartUpload(key + 1, id.format(key).uploadId())))
        .isInstanceOf(S3Exception.class);
    assertThatThrownBy(() -> UploadId.parse(new MultipartUpload(key, name)))
        .isInstanceOf(S3Exception.class);
  }

  @Example
  void idWithoutHeadersIsAccepted() {
    String id =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(".listguard/staging/1\nid\nkey".getBytes(UTF_8));
    assertThat(UploadId.parse(new MultipartUpload("key", id)))
        .isEqualTo(new UploadId(STAGED, Map.of()));
  }
}
