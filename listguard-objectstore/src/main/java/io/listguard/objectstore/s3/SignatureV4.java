package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.escape.Escaper;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import io.listguard.common.LastResultCache;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.SortedMap;

/** The computations of AWS Signature Version 4 that signing and verifying share. */
public final class SignatureV4 {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  public static final Escaper PATH_ESCAPER = new PercentEscaper("-._~/", false);
  public static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-._~", false);

  private static final int QUERY_CAPACITY = 320;
  private static final int HEADERS_CAPACITY = 512;

  private final LastResultCache<String, HashFunction> signingKeys;
  private final LastResultCache<Long, String> formattedTimes =
      new LastResultCache<>(second -> TIME_FORMAT.format(Instant.ofEpochSecond(second)));

  public SignatureV4(String secretKey) {
    signingKeys = new LastResultCache<>(scope -> deriveSigningKey(secretKey, scope));
  }

  private static HashFunction deriveSigningKey(String secretKey, String scope) {
    HashFunction hmac = Hashing.hmacSha256(("AWS4" + secretKey).getBytes(UTF_8));
    for (String component : scope.split("/", -1)) {
      hmac = Hashing.hmacSha256(hmac.hashString(component, UTF_8).asBytes());
    }
    return hmac;
  }

  String formatTime(Instant time) {
    return formattedTimes.get(time.getEpochSecond());
  }

  public static String encodeQuery(SortedMap<String, String> parameters) {
    var query = new StringBuilder(parameters.isEmpty() ? 0 : QUERY_CAPACITY);
    parameters.forEach(
        (name, value) ->
            query
                .append(query.isEmpty() ? "" : "&")
                .append(QUERY_ESCAPER.escape(name))
                .append('=')
                .append(QUERY_ESCAPER.escape(value)));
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
    return hashRequest(
        method,
        encodedPath,
        encodeQuery(parameters),
        headers,
        String.join(";", headers.keySet()),
        payloadHash);
  }

  /** {@code headerNames} are those of {@code headers}, separated by semicolons. */
  static String hashRequest(
      String method,
      String encodedPath,
      String encodedQuery,
      SortedMap<String, String> headers,
      String headerNames,
      String payloadHash) {
    var canonical =
        new StringBuilder(encodedPath.length() + encodedQuery.length() + HEADERS_CAPACITY);
    canonical.append(method).append('\n').append(encodedPath).append('\n');
    canonical.append(encodedQuery).append('\n');
    headers.forEach(
        (name, value) ->
            canonical
                .append(name)
                .append(':')
                .append(
                    value.indexOf(' ') < 0
                        ? value
                        : CharMatcher.is(' ').trimAndCollapseFrom(value, ' '))
                .append('\n'));
    canonical.append('\n').append(headerNames).append('\n').append(payloadHash);
    return Hashing.sha256().hashString(canonical.toString(), ISO_8859_1).toString();
  }

  /** Signs {@code content} with the key of {@code scope}, which is DATE/REGION/s3/aws4_request. */
  public String computeSignature(String algorithm, String time, String scope, String content) {
    return signingKeys
        .get(scope)
        .hashString(String.join("\n", algorithm, time, scope, content), UTF_8)
        .toString();
  }
}
