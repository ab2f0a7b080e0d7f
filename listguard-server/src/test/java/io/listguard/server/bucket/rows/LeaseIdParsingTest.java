package io.listguard.server.bucket.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.StagingKeySuffix;
import java.util.OptionalLong;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class LeaseIdParsingTest {
  private static final StagingKeys KEYS = new StagingKeys(0xabc);
  private static final Pattern FORMAT =
      Pattern.compile("([^-]+-[^-]+-([0-9a-f]{1,15})-)" + StagingKeySuffix.PATTERN);
  private static final String INSERTED_CHARACTERS = "0f-gAé/";

  @Property(tries = 20_000, seed = "1")
  void parsingAgreesWithTheFormatOnValidAndDamagedKeys(@ForAll Random random) {
    var text = new StringBuilder(KEYS.getLeasePrefix(random.nextLong() >>> random.nextInt(64)));
    random
        .ints(random.nextInt(44), 0, 16)
        .forEach(digit -> text.append(Integer.toHexString(digit)));
    for (int count = random.nextInt(3); count > 0; count--) {
      int start = random.nextInt(text.length() + 1);
      int index = random.nextInt(INSERTED_CHARACTERS.length());
      text.replace(
          start,
          start + random.nextInt(1 << random.nextInt(7)),
          INSERTED_CHARACTERS.substring(index, index + random.nextInt(2)));
    }
    String key = text.toString();

    assertThat(KEYS.parseLeaseId(key)).as(key).isEqualTo(parseWithPattern(key));
  }

  private static OptionalLong parseWithPattern(String key) {
    Matcher matcher = FORMAT.matcher(key);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(2), 16)).stream()
            .filter(leaseId -> matcher.group(1).equals(KEYS.getLeasePrefix(leaseId)))
            .findAny()
        : OptionalLong.empty();
  }
}
