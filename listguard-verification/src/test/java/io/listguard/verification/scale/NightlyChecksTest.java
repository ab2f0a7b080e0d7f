package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class NightlyChecksTest {
  @Property(seed = "1")
  void jobRejectsEveryKindOfWrongListing(@ForAll long seed) {
    var job = new Job("/table", "job", 10, new JobFiles(seed));
    IntStream.range(0, 10).forEach(job::acknowledgeCreate);
    JobFiles files = job.files;
    long withoutLast = files.hashFiles(9);
    String name = files.getName(9);
    int length = files.getLength(9);

    assertThat(job.startListing().test(withoutLast + ListingDigest.hashEntry(name, length)))
        .isTrue();
    assertThat(
            List.of(
                withoutLast,
                files.hashFiles(11),
                files.hashFiles(10) + files.hashFile(9),
                withoutLast + ListingDigest.hashEntry(name, length + 1L),
                withoutLast + ListingDigest.hashEntry(name, ListingDigest.DIRECTORY_LENGTH),
                withoutLast + ListingDigest.hashEntry(files.getName(10), length)))
        .noneMatch(digest -> job.startListing().test(digest));
  }

  @Test
  void historyAcceptsOnlyTheDigestsOfOneInstant() {
    var history = new DigestHistory(0);
    history.recordRequest(0, 1);
    history.recordReply(0);
    var isExpected = history.startListing();
    history.recordRequest(0, 2);
    history.recordRequest(1, 4);
    history.recordReply(0);
    history.recordReply(1);
    history.recordRequest(1, 8);

    assertThat(LongStream.range(0, 32).filter(isExpected)).containsExactly(1L, 3L, 5L, 7L, 15L);
  }
}
