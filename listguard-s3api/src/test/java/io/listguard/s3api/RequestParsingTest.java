package io.listguard.s3api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.listguard.objectstore.s3.SignatureV4;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RequestParsingTest {
  private static final Authenticator.Seed SEED =
      new Authenticator.Seed(new SignatureV4("secret"), "", "", "");

  private static byte[] encodeChunks(byte[] content, int chunkSize) {
    var text = new StringBuilder();
    for (int offset = 0; offset < content.length; offset += chunkSize) {
      int length = Math.min(chunkSize, content.length - offset);
      text.append(
          "%x\r\n%s\r\n"
              .formatted(length, new String(content, offset, length, StandardCharsets.ISO_8859_1)));
    }
    byte[] checksum =
        ByteBuffer.allocate(4).putInt(Hashing.crc32().hashBytes(content).asInt()).array();
    return (text
            + "0\r\nx-amz-checksum-crc32:"
            + BaseEncoding.base64().encode(checksum)
            + "\r\n\r\n")
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  private static byte[] decodeChunks(byte[] body, int readSize) {
    var decoder =
        new BodyDecoder(
            new DefaultHttpHeaders()
                .set("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
                .set("x-amz-trailer", "x-amz-checksum-crc32"),
            SEED);
    var output = new ByteArrayOutputStream();
    for (int offset = 0; offset < body.length; offset += readSize) {
      decoder.decode(
          Arrays.copyOfRange(body, offset, Math.min(body.length, offset + readSize)), output);
    }
    decoder.finish();
    return output.toByteArray();
  }

  @Property(seed = "1")
  void chunkedBodyIsDecodedExactlyOrRefused(
      @ForAll byte[] content,
      @ForAll @IntRange(min = 1, max = 40) int chunkSize,
      @ForAll Random random) {
    byte[] body = encodeChunks(content, chunkSize);
    assertThat(decodeChunks(body, 1 + random.nextInt(50))).isEqualTo(content);

    body[random.nextInt(body.length)] = (byte) random.nextInt();
    try {
      assertThat(decodeChunks(body, 7)).isEqualTo(content);
    } catch (RuntimeException e) {
      assertThat(S3Errors.convert(e).getCode().getHttpStatus()).isEqualTo(400);
    }
  }

  @Property(seed = "2")
  void rangeStaysWithinTheObject(
      @ForAll @IntRange(max = 19) int first, @ForAll @IntRange(max = 30) int length) {
    assertThat(ByteRange.parse("bytes=" + first + "-" + (first + length), 20))
        .isEqualTo(new ByteRange(first, Math.min(length + 1, 20 - first)));
    assertThat(ByteRange.parse("bytes=-" + (20 - first), 20))
        .isEqualTo(ByteRange.parse("bytes=" + first + "-", 20));
    assertThatThrownBy(() -> ByteRange.parse("bytes=" + first + "-", first))
        .isInstanceOf(S3Exception.class);
  }

  private static String joinRandomly(Random random, String... fragments) {
    return random
        .ints(random.nextInt(10), 0, fragments.length)
        .mapToObj(i -> fragments[i])
        .collect(Collectors.joining());
  }

  @Property(seed = "3", tries = 5000)
  void malformedRequestGetsAClientError(@ForAll Random random) {
    var request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.GET,
            "/"
                + joinRandomly(
                    random,
                    "/",
                    "a",
                    "%",
                    "%zz",
                    "%ff",
                    "?",
                    "&",
                    "=",
                    "?X-Amz-Algorithm=AWS4-HMAC-SHA256",
                    "&X-Amz-Credential=key/",
                    "&X-Amz-Credential=key////",
                    "&X-Amz-Date=1"));
    request
        .headers()
        .set(
            "authorization",
            "AWS4-HMAC-SHA256 "
                + joinRandomly(
                    random,
                    "Credential=key/",
                    "Credential=key////",
                    "Signature=",
                    "SignedHeaders=",
                    ";",
                    ",",
                    "=",
                    "a"));

    assertThatThrownBy(
            () ->
                new Authenticator(S3Users.ofKeyPair("key", "secret", null))
                    .authenticate(RequestHead.parse(request), "", Instant.EPOCH)
                    .join())
        .satisfies(
            failure ->
                assertThat(S3Errors.convert(failure).getCode().getHttpStatus()).isIn(400, 403));
  }
}
