package io.listguard.s3api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.listguard.common.LastResultCache;
import io.listguard.objectstore.s3.SignatureV4;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Verifies a request's Signature Version 4, and its expiry, when the request's head arrives. */
final class Authenticator {
  private static final Duration MAX_SKEW = Duration.ofMinutes(15);
  private static final Duration MAX_EXPIRY = Duration.ofDays(7);
  private static final int SCOPE_COMPONENT_COUNT = 4;
  private static final Splitter.MapSplitter FIELD_SPLITTER =
      Splitter.on(',').trimResults().withKeyValueSeparator('=');

  /** A verified signature, from which the signatures of the body's chunks are chained. */
  record Seed(SignatureV4 signer, String time, String scope, String signature) {}

  /** A verified request, and the bucket as its signer sees it. */
  record Authentication(Seed seed, S3Backend backend) {}

  private final S3Users users;
  private final LastResultCache<String, Instant> headerTimes =
      new LastResultCache<>(Authenticator::parseTime);
  private final LastResultCache<String, Instant> queryTimes =
      new LastResultCache<>(Authenticator::parseTime);

  Authenticator(S3Users users) {
    this.users = users;
  }

  CompletableFuture<Authentication> authenticate(
      RequestHead request, String clientAddress, Instant now) {
    String authorization = request.headers().get("authorization", "");
    boolean presigned = request.getParameter("X-Amz-Algorithm").equals(SignatureV4.ALGORITHM);
    if (!presigned && !authorization.startsWith(SignatureV4.ALGORITHM + " ")) {
      throw new S3Exception(
          S3Exception.Code.ACCESS_DENIED,
          "The request is not signed with " + SignatureV4.ALGORITHM);
    }
    Map<String, String> headerFields =
        presigned
            ? Map.of()
            : FIELD_SPLITTER.split(authorization.substring(SignatureV4.ALGORITHM.length()));
    Function<String, String> field =
        name ->
            presigned ? request.getParameter("X-Amz-" + name) : headerFields.getOrDefault(name, "");
    String credential = field.apply("Credential");
    int separatorIndex = findScopeSeparator(credential);
    String scope = credential.substring(separatorIndex + 1);
    return users
        .findUser(credential.substring(0, separatorIndex), clientAddress)
        .thenApply(
            found -> {
              S3Users.User user =
                  found.orElseThrow(
                      () ->
                          new S3Exception(
                              S3Exception.Code.INVALID_ACCESS_KEY_ID,
                              "The access key id does not exist"));
              return new Authentication(
                  verifySignature(request, presigned, field, user.signer(), scope, now),
                  user.backend());
            });
  }

  /** An access key id may contain slashes too. */
  private static int findScopeSeparator(String credential) {
    int index = credential.length();
    for (int i = 0; i < SCOPE_COMPONENT_COUNT; i++) {
      index = credential.lastIndexOf('/', index - 1);
    }
    checkArgument(index >= 0, "The credential must be ACCESS_KEY/DATE/REGION/s3/aws4_request");
    return index;
  }

  private Seed verifySignature(
      RequestHead request,
      boolean presigned,
      Function<String, String> field,
      SignatureV4 signer,
      String scope,
      Instant now) {
    String time = presigned ? field.apply("Date") : request.headers().get("x-amz-date", "");
    var parameters = new TreeMap<>(request.parameters());
    parameters.remove("X-Amz-Signature");
    String requestHash =
        SignatureV4.hashRequest(
            request.method(),
            request.encodedPath(),
            parameters,
            getSignedHeaders(request, field.apply("SignedHeaders")),
            presigned
                ? SignatureV4.UNSIGNED_PAYLOAD
                : request.headers().get("x-amz-content-sha256", ""));
    String expected = signer.computeSignature(SignatureV4.ALGORITHM, time, scope, requestHash);
    checkSignature(expected, field.apply("Signature"));

    Duration age = Duration.between((presigned ? queryTimes : headerTimes).get(time), now);
    if (presigned
        && age.compareTo(
                Duration.ofSeconds(
                    Math.min(Long.parseLong(field.apply("Expires")), MAX_EXPIRY.toSeconds())))
            > 0) {
      throw new S3Exception(S3Exception.Code.ACCESS_DENIED, "Request has expired");
    }
    if ((presigned ? age.negated() : age.abs()).compareTo(MAX_SKEW) > 0) {
      throw new S3Exception(
          S3Exception.Code.REQUEST_TIME_TOO_SKEWED,
          "The request time " + time + " is too far from " + now);
    }
    return new Seed(signer, time, scope, expected);
  }

  private static Instant parseTime(String text) {
    return SignatureV4.TIME_FORMAT.parse(text, Instant::from);
  }

  private static SortedMap<String, String> getSignedHeaders(RequestHead request, String names) {
    SortedMap<String, String> signed = new TreeMap<>();
    for (String name : Splitter.on(';').split(names)) {
      signed.put(name, String.join(",", request.headers().getAll(name)));
    }
    for (Map.Entry<String, String> header : request.headers()) {
      String name = Ascii.toLowerCase(header.getKey());
      if (name.startsWith("x-amz-")
          && !name.equals("x-amz-content-sha256")
          && !signed.containsKey(name)) {
        throw new S3Exception(
            S3Exception.Code.ACCESS_DENIED, "The header " + name + " is not signed");
      }
    }
    return signed;
  }

  static void checkSignature(String expected, String actual) {
    if (!MessageDigest.isEqual(
        expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8))) {
      throw new S3Exception(
          S3Exception.Code.SIGNATURE_DOES_NOT_MATCH,
          "The signature does not match; check the secret key");
    }
  }
}
