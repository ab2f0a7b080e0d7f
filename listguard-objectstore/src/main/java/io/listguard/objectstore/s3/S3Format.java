package io.listguard.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.xml.XmlEscapers;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadedPart;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The headers and XML documents of the S3 protocol, on the client's side. */
final class S3Format {
  private static final CharMatcher XML_CHARACTERS =
      CharMatcher.inRange(' ', '\uFFFD').or(CharMatcher.anyOf("\t\n\r"));

  private S3Format() {}

  static @Nullable String quoteEtag(@Nullable String etag) {
    return etag == null ? null : '"' + etag + '"';
  }

  static String unquoteEtag(String etag) {
    return CharMatcher.is('"').trimFrom(etag);
  }

  /** Parses the body of a successful response, which can still be an error. */
  static XmlElement parseResult(byte[] body) {
    XmlElement root = XmlElement.parseDocument(body);
    if (root.name().equals("Error")) {
      throw new IllegalArgumentException(ResponseReader.describeError(root));
    }
    return root;
  }

  static String parseEtag(XmlElement result) {
    return unquoteEtag(result.getText("ETag"));
  }

  static ListPage parseListPage(XmlElement result) {
    UnaryOperator<String> keyDecoder = getKeyDecoder(result);
    // Parsing a date costs more than the rest of an entry, and a job's files share few dates.
    Map<String, Instant> dates = new HashMap<>();
    return new ListPage(
        result
            .getChildren("Contents")
            .map(
                object ->
                    new ObjectSummary(
                        keyDecoder.apply(object.getText("Key")),
                        Long.parseLong(object.getText("Size")),
                        parseEtag(object),
                        dates
                            .computeIfAbsent(object.getText("LastModified"), Instant::parse)
                            .truncatedTo(ChronoUnit.SECONDS)))
            .toList(),
        result
            .getChildren("CommonPrefixes")
            .map(group -> keyDecoder.apply(group.getText("Prefix")))
            .toList(),
        isLastPage(result) ? null : result.getText("NextContinuationToken"));
  }

  static UploadPage parseUploadPage(XmlElement result) {
    UnaryOperator<String> keyDecoder = getKeyDecoder(result);
    List<UploadPage.PendingUpload> uploads =
        result
            .getChildren("Upload")
            .map(
                upload ->
                    new UploadPage.PendingUpload(
                        new MultipartUpload(
                            keyDecoder.apply(upload.getText("Key")), upload.getText("UploadId")),
                        parseInitiated(upload)))
            .toList();
    if (isLastPage(result)) {
      return new UploadPage(uploads, null);
    }
    String nextKey = result.findText("NextKeyMarker");
    if (nextKey == null || nextKey.isEmpty()) {
      // Swift and SeaweedFS omit it.
      checkArgument(!uploads.isEmpty(), "a truncated page has no upload and no NextKeyMarker");
      return new UploadPage(uploads, uploads.get(uploads.size() - 1).upload());
    }
    return new UploadPage(
        uploads,
        new MultipartUpload(keyDecoder.apply(nextKey), result.getText("NextUploadIdMarker")));
  }

  /** SeaweedFS omits the date. */
  private static Instant parseInitiated(XmlElement upload) {
    String date = upload.findText("Initiated");
    return date == null ? Instant.EPOCH : Instant.parse(date);
  }

  private static boolean isLastPage(XmlElement result) {
    return result.getText("IsTruncated").equals("false");
  }

  private static UnaryOperator<String> getKeyDecoder(XmlElement result) {
    return "url".equals(result.findText("EncodingType"))
        ? key -> key.indexOf('%') < 0 && key.indexOf('+') < 0 ? key : URLDecoder.decode(key, UTF_8)
        : key -> key;
  }

  static boolean isValidInXml(String key) {
    return XML_CHARACTERS.matchesAllOf(key);
  }

  static ByteBuffer formatDeleteRequest(List<String> keys) {
    return UTF_8.encode(
        keys.stream()
            .map(key -> "<Object><Key>" + escapeXml(key) + "</Key></Object>")
            .collect(joining("", "<Delete><Quiet>true</Quiet>", "</Delete>")));
  }

  static Map<String, ObjectStoreException> parseDeleteFailures(XmlElement result) {
    Map<String, ObjectStoreException> failures = new HashMap<>();
    for (XmlElement error : result.getChildren("Error").toList()) {
      Kind kind =
          switch (error.getText("Code")) {
            case "SlowDown" -> Kind.THROTTLED;
            case "AccessDenied" -> Kind.REJECTED;
            default -> Kind.OUTCOME_UNKNOWN;
          };
      failures.put(
          error.getText("Key"),
          new ObjectStoreException(kind, ResponseReader.describeError(error)));
    }
    return failures;
  }

  static ByteBuffer formatCompletion(List<UploadedPart> parts) {
    return UTF_8.encode(
        parts.stream()
            .map(
                part ->
                    "<Part><PartNumber>%s</PartNumber><ETag>\"%s\"</ETag></Part>"
                        .formatted(part.partNumber(), escapeXml(part.etag())))
            .collect(joining("", "<CompleteMultipartUpload>", "</CompleteMultipartUpload>")));
  }

  private static String escapeXml(String text) {
    // The escaper would replace an invalid character, and so name another key.
    checkArgument(isValidInXml(text), "XML cannot represent '%s'", text);
    return XmlEscapers.xmlAttributeEscaper().escape(text);
  }
}
