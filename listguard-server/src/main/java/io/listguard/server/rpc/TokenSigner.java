package io.listguard.server.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.protocol.Grants;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.GatewayKeyPair;
import io.listguard.protocol.wire.Grant;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Right;
import java.util.Arrays;

/**
 * A token is a principal signed with the cluster secret, so a node verifies it without reading the
 * index. That keeps node-to-node connections and {@code status} working without a quorum.
 */
public final class TokenSigner {
  /** The principal of the token that is issued when a cluster is set up. */
  public static final Principal INITIAL_ADMIN = createAdmin("initial-admin").build();

  /** The principal of the token that gateways get when a cluster is set up. */
  public static final Principal GATEWAY =
      Principal.newBuilder()
          .setTokenId("gateway")
          .setName("gateway")
          .addGrants(Grant.newBuilder().setRight(Right.RIGHT_WRITE).setPath("/"))
          .build();

  public static final Principal INDEX_NODE = createAdmin("index-node").setIndexNode(true).build();

  public static final String PREFIX = "lg1_";

  private static final int MAX_SHARED_PRINCIPAL_COUNT = 1000;
  private static final int SIGNATURE_LENGTH = 32;
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  private final HashFunction hmac;

  /** The connections of one token share its id and grants, which every request reads. */
  private final Cache<Principal, Principal> principals =
      Caffeine.newBuilder().maximumSize(MAX_SHARED_PRINCIPAL_COUNT).executor(Runnable::run).build();

  public TokenSigner(String clusterSecret) {
    hmac = Hashing.hmacSha256(clusterSecret.getBytes(UTF_8));
  }

  private static Principal.Builder createAdmin(String name) {
    return Principal.newBuilder()
        .setTokenId(name)
        .setName(name)
        .addGrants(Grant.newBuilder().setRight(Right.RIGHT_ADMIN).setPath("/"));
  }

  /** Identifies the secret. It is a hash of a signature, so no token can be built from it. */
  public String getFingerprint() {
    return Hashing.sha256().hashBytes(hmac.hashBytes(new byte[0]).asBytes()).toString();
  }

  public String createToken(Principal principal) {
    byte[] payload = principal.toByteArray();
    return PREFIX + ENCODING.encode(Bytes.concat(hmac.hashBytes(payload).asBytes(), payload));
  }

  /** The secret key is a hash of a signature, so no token can be built from it. */
  public GatewayKeyPair deriveKeyPair(Principal principal) {
    byte[] secret =
        Hashing.sha256().hashBytes(hmac.hashBytes(principal.toByteArray()).asBytes()).asBytes();
    return GatewayKeyPair.newBuilder()
        .setPrincipal(principal)
        .setAccessKey(Grants.ACCESS_KEY_PREFIX + principal.getTokenId())
        .setSecretKey(BaseEncoding.base32().omitPadding().encode(secret))
        .build();
  }

  /** Returns the principal of {@code token}, revoked or not, or throws UNAUTHENTICATED. */
  public Principal verifyToken(String token) {
    if (!token.startsWith(PREFIX)) {
      throw createError("it is missing or malformed");
    }
    try {
      byte[] bytes = ENCODING.decode(token.substring(PREFIX.length()).strip());
      byte[] payload = Arrays.copyOfRange(bytes, SIGNATURE_LENGTH, bytes.length);
      // HashCode.equals takes constant time.
      var signature = HashCode.fromBytes(Arrays.copyOf(bytes, SIGNATURE_LENGTH));
      if (!hmac.hashBytes(payload).equals(signature)) {
        throw createError("this cluster did not issue it");
      }
      return principals.get(Principal.parseFrom(payload), principal -> principal);
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      throw createError("it is malformed");
    }
  }

  private static RequestException createError(String reason) {
    return new RequestException(ErrorCode.UNAUTHENTICATED, "Invalid token: " + reason);
  }
}
