package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NightlyChecksTest {
  @Property(seed = "1")
  void jobRejectsEveryKindOfWrongListing(@ForAll long seed) {
    var job = new Job("/table", "job", 10, new JobFiles(seed));
    IntStream.range(0, 10).forEach(job::acknowledgeCreate);
    JobFiles files = job.files;
    long withoutLast = files.hashFiles(9);
    String name = files.getName(9);
    int length = files.getLength(9);

    assertThat(job.isExpectedDigest(0, withoutLast + ListingDigest.hashEntry(name, length)))
        .isTrue();
    assertThat(
            List.of(
                withoutLast,
                files.hashFiles(11),
                files.hashFiles(10) + files.hashFile(9),
                withoutLast + ListingDigest.hashEntry(name, length + 1L),
                withoutLast + ListingDigest.hashEntry(name, ListingDigest.DIRECTORY_LENGTH),
                withoutLast + ListingDigest.hashEntry(files.getName(10), length)))
        .noneMatch(digest -> job.isExpectedDigest(0, digest));
  }
}
