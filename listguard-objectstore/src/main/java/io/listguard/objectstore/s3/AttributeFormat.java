package io.listguard.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static io.listguard.objectstore.ObjectMetadata.METADATA_PREFIX;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.io.BaseEncoding;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An object's attributes in S3's headers and documents. A header has one character per byte. */
public final class AttributeFormat {
  private static final String CONTENT_TYPE = "content-type";
  private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');
  private static final Pattern ENCODED_WORD =
      Pattern.compile("(?i)=\\?UTF-8\\?B\\?((?:[a-z0-9+/]{4})*(?:[a-z0-9+/]{2}[a-z0-9+/=]=)?)\\?=");

  private AttributeFormat() {}

  /** Any other header in {@code metadata} is left out, because it could change the request. */
  public static Map<String, String> toHeaders(ObjectMetadata metadata) {
    Map<String, String> headers = new HashMap<>();
    if (!metadata.contentType().isEmpty()) {
      headers.put(CONTENT_TYPE, encodeText(metadata.contentType()));
    }
    metadata
        .userMetadata()
        .forEach(
            (name, value) ->
                headers.put(METADATA_PREFIX + Ascii.toLowerCase(name), encodeText(value)));
    metadata
        .headers()
        .forEach(
            (name, value) -> {
              if (isText(name)
                  || name.equals(ObjectMetadata.TAGGING)
                  || ObjectMetadata.HEAD_NAMES.contains(name)
                  || ObjectMetadata.GRANT_NAMES.contains(name)) {
                headers.put(
                    name,
                    ISO_8859_1.newEncoder().canEncode(value)
                        ? value
                        : new String(value.getBytes(UTF_8), ISO_8859_1));
              }
            });
    return headers;
  }

  private static boolean isText(String name) {
    return name.equals(CONTENT_TYPE) || name.startsWith(METADATA_PREFIX);
  }

  /** Uses RFC 2047 for a value that a header would not carry unchanged. */
  private static String encodeText(String value) {
    return PRINTABLE_ASCII.matchesAllOf(value)
            && value.equals(value.strip())
            && !value.startsWith("=?")
        ? value
        : "=?UTF-8?B?" + BaseEncoding.base64().encode(value.getBytes(UTF_8)) + "?=";
  }

  private static String decodeText(String value) {
    Matcher word = ENCODED_WORD.matcher(value);
    return word.matches() ? new String(BaseEncoding.base64().decode(word.group(1)), UTF_8) : value;
  }

  static ObjectHead parseHead(String key, HttpHeaders response) {
    Map<String, String> userMetadata = new HashMap<>();
    Map<String, String> headers = new HashMap<>();
    Map<String, String> verbatimHeaders = new HashMap<>();
    for (String sentName : response.names()) {
      String name = Ascii.toLowerCase(sentName);
      String value = String.join(",", response.getAll(name));
      if (name.startsWith(METADATA_PREFIX)) {
        userMetadata.put(name.substring(METADATA_PREFIX.length()), decodeText(value));
      } else if (ObjectMetadata.HEAD_NAMES.contains(name) && !value.isEmpty()) {
        headers.put(name, value);
      }
      if (isText(name) && !encodeText(decodeText(value)).equals(value)) {
        verbatimHeaders.put(name, value);
      }
    }
    headers.remove(ObjectMetadata.STORAGE_CLASS, "STANDARD");
    return new ObjectHead(
        new ObjectSummary(
            key,
            Long.parseLong(response.get("content-length")),
            S3Format.unquoteEtag(response.get("etag")),
            Instant.ofEpochMilli(response.getTimeMillis("last-modified"))),
        new ObjectMetadata(decodeText(response.get(CONTENT_TYPE, "")), userMetadata, headers),
        response.getInt("x-amz-tagging-count", 0),
        response.getInt("x-amz-missing-meta", 0),
        verbatimHeaders);
  }

  /** The tags are sorted, so that equal sets have equal text. */
  static String parseTags(XmlElement result) {
    checkRoot(result, "Tagging");
    SortedMap<String, String> tags = new TreeMap<>();
    result
        .getChildren("TagSet")
        .flatMap(set -> set.getChildren("Tag"))
        .forEach(tag -> tags.put(tag.getText("Key"), Strings.nullToEmpty(tag.findText("Value"))));
    return SignatureV4.encodeQuery(tags);
  }

  static Map<String, String> parseGrants(XmlElement result) {
    checkRoot(result, "AccessControlPolicy");
    List<String> ownerGrantees =
        result.getChildren("Owner").map(AttributeFormat::formatGrantee).toList();
    Map<String, String> grants = new TreeMap<>();
    result
        .getChildren("AccessControlList")
        .flatMap(list -> list.getChildren("Grant"))
        .flatMap(
            grant ->
                grant
                    .getChildren("Grantee")
                    .map(
                        grantee ->
                            Map.entry(
                                "x-amz-grant-"
                                    + Ascii.toLowerCase(grant.getText("Permission"))
                                        .replace('_', '-'),
                                formatGrantee(grantee))))
        // MinIO has no ACLs, and answers with a grant to nobody.
        .filter(grant -> !grant.getValue().isEmpty())
        .sorted(Map.Entry.comparingByValue())
        .forEach(
            grant ->
                grants.merge(
                    grant.getKey(), grant.getValue(), (first, next) -> first + ", " + next));
    return ownerGrantees.containsAll(grants.values()) ? Map.of() : grants;
  }

  private static String formatGrantee(XmlElement grantee) {
    for (String type : List.of("ID", "URI", "EmailAddress")) {
      String value = grantee.findText(type);
      if (!Strings.isNullOrEmpty(value)) {
        return (type.equals("EmailAddress") ? "emailAddress" : Ascii.toLowerCase(type))
            + "=\""
            + value
            + '"';
      }
    }
    return "";
  }

  /** A store that ignores a subresource answers with the object, which may be XML too. */
  private static void checkRoot(XmlElement result, String expectedName) {
    checkArgument(
        result.name().equals(expectedName), "expected %s, not %s", expectedName, result.name());
  }
}
