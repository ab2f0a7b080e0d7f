package io.listguard.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.protocol.Grants;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Right;
import io.listguard.s3api.S3Exception;
import java.security.MessageDigest;

/**
 * Checks a user's rights before the gateway uses the store's keys for that user. The index checks
 * its own requests again.
 *
 * <p>Invariant: a token's upload id is signed, so the key on which the right is checked is the one
 * for which the staging object was allocated.
 *
 * @param user has no token id for the shared key pair, whose rights are the gateway's
 */
record UserAccess(Principal user, HashFunction uploadIdHmac) {
  /** For the shared key pair, whose upload ids are not signed. */
  static final UserAccess SHARED = new UserAccess(Principal.getDefaultInstance(), Hashing.sha256());

  private static final char SIGNATURE_SEPARATOR = '.';

  void checkRight(Right required, NamespacePath path) {
    if (user.getTokenId().isEmpty()) {
      return;
    }
    try {
      Grants.checkPath(user, required, path, /* allowAncestors= */ false);
    } catch (RequestException e) {
      throw new S3Exception(S3Exception.Code.ACCESS_DENIED, e.getFailure().getMessage());
    }
  }

  MultipartUpload signUpload(MultipartUpload upload) {
    return user.getTokenId().isEmpty()
        ? upload
        : new MultipartUpload(
            upload.key(),
            upload.uploadId()
                + SIGNATURE_SEPARATOR
                + uploadIdHmac.hashString(upload.uploadId(), UTF_8));
  }

  /** Returns {@code upload} without its signature. */
  MultipartUpload verifyUpload(MultipartUpload upload) {
    String id = upload.uploadId();
    int separatorIndex = id.indexOf(SIGNATURE_SEPARATOR);
    var unsigned =
        new MultipartUpload(
            upload.key(), separatorIndex < 0 ? id : id.substring(0, separatorIndex));
    if (!user.getTokenId().isEmpty()
        && !MessageDigest.isEqual(
            signUpload(unsigned).uploadId().getBytes(UTF_8), id.getBytes(UTF_8))) {
      throw new S3Exception(S3Exception.Code.NO_SUCH_UPLOAD, "No upload " + id);
    }
    return unsigned;
  }
}
