package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.listing.ListingEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryModelTest {
  private final DirectoryModel model = new DirectoryModel("/a", 3, /* emptyFiles= */ false);

  @Test
  void acceptsBothStatesOnlyForReadsThatOverlapTheMutation() {
    ListingEntry created = createEntry(0, model.startMutation(0));
    byte[] versionsAtStart = model.copyAcknowledgedVersions();
    model.acknowledgeMutation(0);

    assertThatNoException().isThrownBy(() -> model.checkListing(versionsAtStart, List.of()));
    assertThatNoException().isThrownBy(() -> model.checkListing(versionsAtStart, List.of(created)));
    assertRejected("got no file");
  }

  @Test
  void rejectsDeletedAndStaleFiles() {
    ListingEntry first = toggleFile(0);
    toggleFile(0);
    assertRejected("expected no file", first);
    ListingEntry second = toggleFile(0);
    assertRejected("expected a file of " + second.length(), first);
  }

  @Test
  void rejectsRepeatedUnorderedAndUnknownEntries() {
    ListingEntry first = toggleFile(0);
    ListingEntry second = toggleFile(1);
    assertRejected("unexpected entry", first, first, second);
    assertRejected("unexpected entry", second, first);
    assertRejected("expected no file", first, second, createEntry(2, first.length()));
    assertRejected("unexpected entry", first, second, createEntry(3, first.length()));
  }

  @CanIgnoreReturnValue
  private ListingEntry toggleFile(int fileIndex) {
    long length = model.startMutation(fileIndex);
    model.acknowledgeMutation(fileIndex);
    return createEntry(fileIndex, length);
  }

  private static ListingEntry createEntry(int fileIndex, long length) {
    return new ListingEntry(DirectoryModel.formatName(fileIndex), false, length, 0, "");
  }

  private void assertRejected(String message, ListingEntry... entries) {
    assertThatThrownBy(() -> model.checkListing(model.copyAcknowledgedVersions(), List.of(entries)))
        .isInstanceOf(ViolationException.class)
        .hasMessageContaining(message);
  }
}
