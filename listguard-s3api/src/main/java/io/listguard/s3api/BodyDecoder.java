package io.listguard.s3api;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.listguard.objectstore.s3.SignatureV4;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Removes aws-chunked framing from a body, and verifies its signatures and checksums. */
final class BodyDecoder {
  private static final int MAX_LINE_LENGTH = 512;
  private static final int MAX_TRAILER_COUNT = 8;
  private static final String EMPTY_HASH = Hashing.sha256().hashBytes(new byte[0]).toString();
  private static final String CONTENT_MD5 = "content-md5";
  private static final Pattern MD5_FORMAT = Pattern.compile("[A-Za-z0-9+/]{22}==");
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";

  private final HttpHeaders headers;
  private final Authenticator.Seed seed;
  private final String payloadHash;
  private final boolean chunked;
  private final boolean signed;
  private final Map<String, Checksum.Digest> checksums = new HashMap<>();
  private final Map<String, String> verifiedChecksums = new TreeMap<>();
  private final Map<String, String> trailers = new TreeMap<>();
  private final StringBuilder line = new StringBuilder();

  /** Null until the first signed byte, because most requests have none. */
  private @Nullable Hasher signedBytes;

  private String previousSignature;
  private String chunkSignature = "";
  private long chunkRemaining;
  private long decodedLength;
  private boolean inTrailer;

  BodyDecoder(HttpHeaders headers, Authenticator.Seed seed) {
    this.headers = headers;
    this.seed = seed;
    previousSignature = seed.signature();
    payloadHash = headers.get("x-amz-content-sha256", SignatureV4.UNSIGNED_PAYLOAD);
    chunked = payloadHash.startsWith("STREAMING-");
    signed = !payloadHash.contains(SignatureV4.UNSIGNED_PAYLOAD);
    chunkRemaining = chunked ? 0 : Long.MAX_VALUE;
    if (headers.contains(CONTENT_MD5)) {
      if (!MD5_FORMAT.matcher(headers.get(CONTENT_MD5)).matches()) {
        throw new S3Exception(
            S3Exception.Code.INVALID_DIGEST, "Content-MD5 is not 16 bytes in Base64");
      }
      checksums.put(CONTENT_MD5, Checksum.MD5.createDigest());
    }
    boolean hasTrailer = headers.contains("x-amz-trailer");
    for (Checksum checksum : Checksum.values()) {
      String name = checksum.getHeaderName();
      if (headers.contains(name) || (hasTrailer && headers.contains("x-amz-trailer", name, true))) {
        checksums.put(name, checksum.createDigest());
      }
    }
  }

  /** Appends the payload in {@code input} to {@code output}. It is unverified until the end. */
  void decode(byte[] input, ByteArrayOutputStream output) {
    for (int position = 0; position < input.length; ) {
      if (chunkRemaining == 0) {
        acceptFraming((char) (input[position++] & 0xff));
        continue;
      }
      int length = (int) Math.min(chunkRemaining, input.length - position);
      output.write(input, position, length);
      for (Checksum.Digest checksum : checksums.values()) {
        checksum.update(input, position, length);
      }
      if (signed) {
        getSignedBytes().putBytes(input, position, length);
      }
      position += length;
      decodedLength += length;
      chunkRemaining -= length;
      if (chunkRemaining == 0) {
        verifyChunk();
      }
    }
  }

  private void acceptFraming(char character) {
    if (line.length() > MAX_LINE_LENGTH || trailers.size() > MAX_TRAILER_COUNT) {
      throw new IllegalArgumentException("The aws-chunked framing is too long");
    }
    if (character != '\n') {
      line.append(character);
      return;
    }
    String[] fields = line.toString().strip().split(inTrailer ? ":" : ";chunk-signature=", 2);
    line.setLength(0);
    String value = fields.length > 1 ? fields[1].strip() : "";
    if (fields[0].isEmpty()) {
      return;
    }
    if (inTrailer) {
      trailers.put(Ascii.toLowerCase(fields[0]), value);
      return;
    }
    chunkRemaining = Integer.toUnsignedLong(Integer.parseUnsignedInt(fields[0], 16));
    chunkSignature = value;
    if (chunkRemaining == 0) {
      verifyChunk();
      inTrailer = true;
    }
  }

  private Hasher getSignedBytes() {
    if (signedBytes == null) {
      signedBytes = Hashing.sha256().newHasher();
    }
    return signedBytes;
  }

  /** Returns the hash of the signed bytes since the last call. */
  private String takeSignedHash() {
    String hash = signedBytes == null ? EMPTY_HASH : signedBytes.hash().toString();
    signedBytes = null;
    return hash;
  }

  private void verifyChunk() {
    if (signed) {
      verifyChained("-PAYLOAD", EMPTY_HASH + "\n" + takeSignedHash(), chunkSignature);
    }
  }

  private void verifyChained(String algorithmSuffix, String content, String signature) {
    previousSignature =
        seed.signer()
            .computeSignature(
                SignatureV4.ALGORITHM + algorithmSuffix,
                seed.time(),
                seed.scope(),
                previousSignature + "\n" + content);
    Authenticator.checkSignature(previousSignature, signature);
  }

  /** Throws unless the whole body arrived intact. */
  void finish() {
    if (chunked && !inTrailer) {
      throw new S3Exception(
          S3Exception.Code.INCOMPLETE_BODY, "The aws-chunked body has no final chunk");
    }
    String declaredLength = headers.get("x-amz-decoded-content-length");
    if (declaredLength != null && Long.parseLong(declaredLength) != decodedLength) {
      throw new S3Exception(
          S3Exception.Code.INCOMPLETE_BODY,
          "The body has "
              + decodedLength
              + " bytes, but x-amz-decoded-content-length is "
              + declaredLength);
    }
    String trailerSignature = Strings.nullToEmpty(trailers.remove(TRAILER_SIGNATURE));
    if (signed && !trailers.isEmpty()) {
      trailers.forEach(
          (name, value) ->
              getSignedBytes().putString(name + ":" + value + "\n", StandardCharsets.UTF_8));
      verifyChained("-TRAILER", takeSignedHash(), trailerSignature);
    } else if (signed && !chunked && !takeSignedHash().equals(payloadHash)) {
      throw new S3Exception(
          S3Exception.Code.BAD_DIGEST, "The body does not match x-amz-content-sha256");
    }
    if (!checksums.keySet().containsAll(trailers.keySet())) {
      throw new IllegalArgumentException("x-amz-trailer does not name all of " + trailers.keySet());
    }
    checksums.forEach(
        (name, digest) -> {
          String actual = BaseEncoding.base64().encode(digest.finish());
          if (!actual.equals(trailers.getOrDefault(name, headers.get(name)))) {
            throw new S3Exception(S3Exception.Code.BAD_DIGEST, "The body does not match " + name);
          }
          verifiedChecksums.put(name, actual);
        });
    verifiedChecksums.remove(CONTENT_MD5);
  }

  /** Returns the values of the x-amz-checksum- headers and trailers, after {@link #finish}. */
  Map<String, String> getVerifiedChecksums() {
    return verifiedChecksums;
  }
}
