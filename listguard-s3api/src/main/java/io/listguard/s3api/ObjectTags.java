package io.listguard.s3api;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An object's tags, which {@code x-amz-tagging} holds as a URL query. */
final class ObjectTags {
  private static final int MAX_TAG_COUNT = 10;
  private static final int MAX_KEY_LENGTH = 128;
  private static final int MAX_VALUE_LENGTH = 256;

  private ObjectTags() {}

  static Map<String, String> parse(String query) {
    Map<String, String> tags = new LinkedHashMap<>();
    for (String tag : Splitter.on('&').omitEmptyStrings().split(query)) {
      List<String> fields = Splitter.on('=').limit(2).splitToList(tag);
      String key = URLDecoder.decode(fields.get(0), StandardCharsets.UTF_8);
      String value =
          URLDecoder.decode(fields.size() > 1 ? fields.get(1) : "", StandardCharsets.UTF_8);
      if (tags.put(key, value) != null) {
        throw new S3Exception(
            S3Exception.Code.INVALID_TAG, "The tag key '" + key + "' is repeated");
      }
    }
    return tags;
  }

  static void checkLimits(String query) {
    Map<String, String> tags = parse(query);
    if (tags.size() > MAX_TAG_COUNT) {
      throw new S3Exception(
          S3Exception.Code.INVALID_TAG,
          "Expected at most " + MAX_TAG_COUNT + " tags, not " + tags.size());
    }
    tags.forEach(
        (key, value) -> {
          if (key.isEmpty()
              || key.length() > MAX_KEY_LENGTH
              || value.length() > MAX_VALUE_LENGTH
              || XmlBuilder.INVALID_CHARACTERS.matchesAnyOf(key + value)) {
            throw new S3Exception(
                S3Exception.Code.INVALID_TAG,
                "The tag '%s' needs a key of 1 to %d and a value of at most %d printable characters"
                    .formatted(key, MAX_KEY_LENGTH, MAX_VALUE_LENGTH));
          }
        });
  }

  static S3Response formatResponse(String query) {
    XmlBuilder xml = new XmlBuilder("Tagging").open("TagSet");
    parse(query)
        .forEach((key, value) -> xml.open("Tag").add("Key", key).add("Value", value).close());
    return xml.close().toResponse(200);
  }
}
