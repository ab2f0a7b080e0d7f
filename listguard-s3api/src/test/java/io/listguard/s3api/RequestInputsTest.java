package io.listguard.s3api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.objectstore.s3.XmlElement;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

class RequestInputsTest {
  private static RequestHead parseTarget(String target) {
    RequestHead head =
        RequestHead.parse(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, target));
    head.copyParametersToHeaders();
    return head;
  }

  private static void assertNotImplemented(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            e -> assertThat(e.getCode()).isEqualTo(S3Exception.Code.NOT_IMPLEMENTED));
  }

  @Property(seed = "1")
  void unknownInputIsRefused(@ForAll S3Operation operation, @ForAll @AlphaChars String suffix) {
    String name = "new" + suffix;
    RequestRules.checkHead(operation, parseTarget("/b/k?x-id=" + name));
    assertNotImplemented(() -> RequestRules.checkHead(operation, parseTarget("/b/k?" + name)));
    assertNotImplemented(
        () -> RequestRules.checkHead(operation, parseTarget("/b/k?X-Amz-" + name)));
    byte[] document = ("<Delete><Object><" + name + "/></Object></Delete>").getBytes(UTF_8);
    assertNotImplemented(
        () -> RequestRules.checkDocument(operation, XmlElement.parseDocument(document)));
  }

  @Example
  void presignedParametersSetAttributes() {
    var metadata =
        parseTarget("/b/k?X-Amz-Meta-Job=1&x-amz-storage-class=STANDARD_IA").getMetadata();
    assertThat(metadata.userMetadata()).isEqualTo(Map.of("job", "1"));
    assertThat(metadata.headers()).isEqualTo(Map.of("x-amz-storage-class", "STANDARD_IA"));
  }

  @Property(seed = "2")
  void sourcePathIsDecodedWhole(@ForAll String name) {
    RequestHead head = parseTarget("/b/k");
    head.headers()
        .set("source", "/b/" + SignatureV4.PATH_ESCAPER.escape(name) + "?+#?versionId=null");
    assertThat(head.getPathHeader("source")).isEqualTo("b/" + name + "? #");
  }

  @Property(seed = "3")
  void tagsSurviveTheirEncoding(@ForAll @Size(max = 10) Map<String, String> tags) {
    assertThat(ObjectTags.parse(SignatureV4.encodeQuery(new TreeMap<>(tags)))).isEqualTo(tags);
  }

  @Property(seed = "4")
  void crc64DoesNotDependOnHowItsInputIsSplit(
      @ForAll byte[] input, @ForAll @IntRange(min = 1, max = 7) int step) {
    var whole = new Crc64Nvme();
    whole.update(input, 0, input.length);
    var split = new Crc64Nvme();
    for (int offset = 0; offset < input.length; offset += step) {
      split.update(input, offset, Math.min(step, input.length - offset));
    }
    assertThat(split.finish()).isEqualTo(whole.finish());
  }

  @Example
  void crc64HasItsPublishedCheckValue() {
    var crc = new Crc64Nvme();
    crc.update("123456789".getBytes(UTF_8), 0, 9);
    assertThat(Longs.fromByteArray(crc.finish())).isEqualTo(0xae8b14860a799888L);
  }
}
