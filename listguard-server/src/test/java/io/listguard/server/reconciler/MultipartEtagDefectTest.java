package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectStore;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.write.MultipartEtagDefect;
import io.listguard.simulator.SimulatorSettings;
import java.lang.reflect.Method;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MultipartEtagDefectTest {
  private static final String CONTENT = "x".repeat(ObjectStore.MIN_PART_BYTES + 1);

  /** Makes a multipart ETag in a delete's condition differ from the stored one, as on Swift. */
  private static void corruptDeleteEtag(Method method, Object[] arguments) {
    if (method.getName().equals("deleteObject")
        && arguments.length > 2
        && arguments[2] instanceof String etag
        && etag.contains("-")) {
      arguments[2] = "other";
    }
  }

  @Test
  void multipartObjectIsRenamedAndDeletedOnAStoreThatCannotCompareItsEtag() {
    var fixture =
        new ReconcilerFixture(
            1, 200, Map.of("reconciler.max-single-copy-size", "5MiB"), bucket -> {});
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.CONDITIONS.key(), "honor"));
    fixture.bucket.setCallListener(MultipartEtagDefectTest::corruptDeleteEtag);
    fixture.bucket.setQuirks("multipart-etag-mismatch");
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
