package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.escape.Escaper;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.SortedMap;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The computations of AWS Signature Version 4 that signing and verifying share. */
public final class SignatureV4 {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  public static final Escaper PATH_ESCAPER = new PercentEscaper("-._~/", false);
  public static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-._~", false);

  private record SigningKey(String scope, HashFunction hmac) {}

  private final String secretKey;
  private volatile @Nullable SigningKey cachedKey;

  public SignatureV4(String secretKey) {
    this.secretKey = secretKey;
  }

  public static String encodeQuery(SortedMap<String, String> parameters) {
    var query = new StringJoiner("&");
    parameters.forEach(
        (name, value) -> query.add(QUERY_ESCAPER.escape(name) + "=" + QUERY_ESCAPER.escape(value)));
    return query.toString();
  }

  /**
   * Returns the hash of the canonical request. {@code headers} has lower-case names, and one
   * character for each byte of a value.
   */
  public static String hashRequest(
      String method,
      String encodedPath,
      SortedMap<String, String> parameters,
      SortedMap<String, String> headers,
      String payloadHash) {
    var canonical =
        new StringJoiner("\n").add(method).add(encodedPath).add(encodeQuery(parameters));
    headers.forEach(
        (name, value) ->
            canonical.add(name + ":" + CharMatcher.is(' ').trimAndCollapseFrom(value, ' ')));
    canonical.add("").add(String.join(";", headers.keySet())).add(payloadHash);
    return Hashing.sha256().hashString(canonical.toString(), ISO_8859_1).toString();
  }

  /** Signs {@code content} with the key of {@code scope}, which is DATE/REGION/s3/aws4_request. */
  public String computeSignature(String algorithm, String time, String scope, String content) {
    SigningKey key = cachedKey;
    if (key == null || !key.scope.equals(scope)) {
      HashFunction hmac = Hashing.hmacSha256(("AWS4" + secretKey).getBytes(UTF_8));
      for (String component : scope.split("/", -1)) {
        hmac = Hashing.hmacSha256(hmac.hashString(component, UTF_8).asBytes());
      }
      key = new SigningKey(scope, hmac);
      cachedKey = key;
    }
    return key.hmac
        .hashString(String.join("\n", algorithm, time, scope, content), UTF_8)
        .toString();
  }
}
