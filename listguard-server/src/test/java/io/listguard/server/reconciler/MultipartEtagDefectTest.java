package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.write.MultipartEtagDefect;
import io.listguard.simulator.SimulatorSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MultipartEtagDefectTest {
  private static final String CONTENT = "x".repeat(ObjectStore.MIN_PART_BYTES + 1);

  /** Makes each multipart ETag in a condition differ from the stored one, as it does on Swift. */
  private static void corruptEtags(Object[] arguments, boolean delete) {
    for (int i = 0; arguments != null && i < arguments.length; i++) {
      if (arguments[i] instanceof CopySource source
          && source.expectedEtag() != null
          && source.expectedEtag().contains("-")) {
        arguments[i] = new CopySource(source.key(), "other");
      } else if (delete && i == 2 && arguments[i] instanceof String etag && etag.contains("-")) {
        arguments[i] = "other";
      }
    }
  }

  @Test
  void multipartObjectIsRenamedAndDeletedOnAStoreThatCannotCompareItsEtag() {
    var fixture =
        new ReconcilerFixture(
            1, 200, Map.of("reconciler.max-single-copy-size", "5MiB"), bucket -> {});
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.CONDITIONS.key(), "honor"));
    fixture.bucket.setCallListener(
        (method, arguments) -> corruptEtags(arguments, method.getName().equals("deleteObject")));
    fixture.putFile("/first", CONTENT);
    fixture.assertConvergesTo(Map.of("first", CONTENT));

    fixture.renamePath("/first", "/second");

    fixture.assertConvergesTo(Map.of("second", CONTENT));
  }

  @Test
  void onlyTwoAttemptsOfOneClaimProveTheDefect() {
    var defect = new MultipartEtagDefect();

    assertThat(defect.recordContradiction(createClaim(1, 1), "a-2")).isFalse();
    assertThat(defect.recordContradiction(createClaim(1, 1), "a-2")).isFalse();
    assertThat(defect.recordContradiction(createClaim(2, 2), "a-2")).isFalse();
    assertThat(defect.recordContradiction(createClaim(1, 2), "a-2")).isTrue();
    assertThat(defect.recordContradiction(createClaim(3, 1), "b-2")).isTrue();
    assertThat(defect.recordContradiction(createClaim(3, 2), "b")).isFalse();
  }

  private static Claim createClaim(long id, int attemptCount) {
    return Claim.newBuilder().setId(id).setAttemptCount(attemptCount).build();
  }
}
