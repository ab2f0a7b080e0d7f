package io.listguard.s3api;

import static io.listguard.s3api.S3Operation.ABORT_UPLOAD;
import static io.listguard.s3api.S3Operation.COMPLETE_UPLOAD;
import static io.listguard.s3api.S3Operation.COPY;
import static io.listguard.s3api.S3Operation.COPY_PART;
import static io.listguard.s3api.S3Operation.CREATE_UPLOAD;
import static io.listguard.s3api.S3Operation.DELETE;
import static io.listguard.s3api.S3Operation.DELETE_OBJECTS;
import static io.listguard.s3api.S3Operation.GET;
import static io.listguard.s3api.S3Operation.GET_LOCATION;
import static io.listguard.s3api.S3Operation.GET_TAGS;
import static io.listguard.s3api.S3Operation.GET_VERSIONING;
import static io.listguard.s3api.S3Operation.HEAD;
import static io.listguard.s3api.S3Operation.HEAD_BUCKET;
import static io.listguard.s3api.S3Operation.LIST;
import static io.listguard.s3api.S3Operation.LIST_BUCKETS;
import static io.listguard.s3api.S3Operation.LIST_UPLOADS;
import static io.listguard.s3api.S3Operation.PUT;
import static io.listguard.s3api.S3Operation.RENAME;
import static io.listguard.s3api.S3Operation.UPLOAD_PART;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.s3.XmlElement;
import io.listguard.s3api.S3Exception.Code;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The headers, query parameters and XML elements that each operation accepts.
 *
 * <p>Invariant: a request runs only if every input that can change its meaning is in this table. An
 * input is added together with the code that honors it, or with the reason why it has no effect.
 */
final class RequestRules {
  /** Splits a list of names: {@code header}, {@code ?parameter} or {@code /Root/Element}. */
  private static final Splitter NAME_SPLITTER = Splitter.on(' ');

  private record Rule(Pattern values, Code refusal) {}

  private static final Rule ANY = new Rule(Pattern.compile("(?s).*"), Code.INVALID_ARGUMENT);
  private static final Table<S3Operation, String, Rule> RULES = HashBasedTable.create();

  static {
    S3Operation[] all = S3Operation.values();
    S3Operation[] reads = {GET, HEAD};
    S3Operation[] creations = {PUT, COPY, CREATE_UPLOAD};
    // The Java SDK sends the checksum of a GetObject's empty body. That of a completion is not one
    // of its body.
    S3Operation[] bodies =
        EnumSet.complementOf(EnumSet.of(COMPLETE_UPLOAD)).toArray(S3Operation[]::new);
    Rule algorithms = requireValues(Checksum.ALGORITHM_PATTERN);

    addRule("x-amz-date x-amz-content-sha256 x-amz-decoded-content-length", ANY, all);
    addRule("x-amz-expected-bucket-owner", ANY, all);
    // These describe the client, or offer something that S3 may decline.
    addRule("x-amz-user-agent x-amz-api-version x-amz-te x-amz-security-token", ANY, all);
    addRule("x-amz-request-payer", requireValues("requester"), all);
    // There is one account, and each object has one version.
    addRule(
        "x-amz-acl",
        supportValues("|private|bucket-owner-read|bucket-owner-full-control"),
        PUT,
        COPY,
        CREATE_UPLOAD,
        HEAD_BUCKET);
    addRule("?versionId", supportValues("null"), GET, HEAD, GET_TAGS, DELETE);

    addRule("range if-range ?partNumber", ANY, reads);
    addRule("if-match if-none-match if-modified-since if-unmodified-since", ANY, reads);
    AttributeHeaders.OVERRIDABLE.forEach(name -> addRule("?response-" + name, ANY, reads));
    // S3 answers without a checksum for an object that was stored without one.
    addRule("x-amz-checksum-mode", requireValues("(?i)ENABLED"), reads);
    addRule("?tagging", ANY, GET_TAGS);

    addRule("?prefix ?delimiter ?max-keys ?marker ?start-after ?continuation-token", ANY, LIST);
    addRule("?list-type", requireValues("[12]"), LIST);
    addRule("?fetch-owner", requireValues("(?i)true|false"), LIST);
    addRule("?encoding-type", requireValues("url"), LIST, LIST_UPLOADS);
    // No restore is ever in progress.
    addRule("x-amz-optional-object-attributes", requireValues("RestoreStatus"), LIST);
    addRule("?uploads ?prefix ?key-marker ?upload-id-marker", ANY, LIST_UPLOADS);
    addRule("?max-uploads", requireValues("[1-9][0-9]{0,8}"), LIST_UPLOADS);
    addRule("?delimiter", supportValues(""), LIST_UPLOADS);
    addRule("?location", ANY, GET_LOCATION);
    addRule("?versioning", ANY, GET_VERSIONING);
    addRule("?prefix ?bucket-region", ANY, LIST_BUCKETS);
    addRule("?max-buckets", requireValues("[1-9][0-9]{0,4}"), LIST_BUCKETS);

    addRule(ObjectMetadata.METADATA_PREFIX, ANY, creations);
    AttributeHeaders.NAMES.forEach(name -> addRule(name, ANY, creations));
    addRule(ObjectMetadata.ENCRYPTION, requireValues("AES256|aws:kms|aws:kms:dsse"), creations);
    addRule(
        ObjectMetadata.STORAGE_CLASS,
        new Rule(Pattern.compile("[A-Z0-9_]*"), Code.INVALID_STORAGE_CLASS),
        creations);
    addRule("if-match", supportValues("[^*,]+"), PUT, COPY, COMPLETE_UPLOAD, RENAME);
    addRule("if-none-match", supportValues("\\*|\"\\*\""), PUT, COPY, COMPLETE_UPLOAD, RENAME);

    Checksum.HEADERS.forEach(name -> addRule(name, ANY, bodies));
    addRule("x-amz-trailer", supportValues("(?i)" + String.join("|", Checksum.HEADERS)), bodies);
    addRule("x-amz-sdk-checksum-algorithm", algorithms, bodies);

    addRule("x-amz-copy-source x-amz-source-expected-bucket-owner", ANY, COPY, COPY_PART);
    for (String condition : List.of("match", "none-match", "modified-since", "unmodified-since")) {
      addRule("x-amz-copy-source-if-" + condition, ANY, COPY, COPY_PART);
    }
    // A PutObject has no source, so it is as REPLACE says. Some clients send the header with both.
    addRule(
        "x-amz-metadata-directive x-amz-tagging-directive",
        requireValues("(?i)COPY|REPLACE"),
        creations);
    addRule("x-amz-object-annotation-directive", supportValues("EXCLUDE"), COPY);
    addRule("x-amz-copy-source-range", requireValues("bytes=\\d{1,18}-\\d{1,18}"), COPY_PART);
    addRule("?renameObject x-amz-rename-source x-amz-client-token", ANY, RENAME);
    addRule(S3Backend.RenameMode.HEADER, requireValues("REPLACE|MERGE"), RENAME);

    addRule("?uploads", ANY, CREATE_UPLOAD);
    addRule("x-amz-checksum-algorithm", algorithms, CREATE_UPLOAD);
    addRule(
        "x-amz-checksum-type",
        requireValues("COMPOSITE|FULL_OBJECT"),
        CREATE_UPLOAD,
        COMPLETE_UPLOAD);
    addRule("?uploadId", ANY, UPLOAD_PART, COPY_PART, COMPLETE_UPLOAD, ABORT_UPLOAD);
    addRule("?partNumber", ANY, UPLOAD_PART, COPY_PART);
    addRule("x-amz-mp-object-size", requireValues("\\d{1,18}"), COMPLETE_UPLOAD);
    String part = "/CompleteMultipartUpload/Part";
    addRule("/CompleteMultipartUpload " + part, ANY, COMPLETE_UPLOAD);
    addRule(part + "/PartNumber " + part + "/ETag", ANY, COMPLETE_UPLOAD);
    for (Checksum checksum : Checksum.values()) {
      addRule(part + "/" + checksum.getElementName(), ANY, COMPLETE_UPLOAD);
    }

    addRule("if-match", supportValues("[^,]+"), DELETE);
    addRule("?delete /Delete /Delete/Quiet /Delete/Object", ANY, DELETE_OBJECTS);
    addRule("/Delete/Object/Key /Delete/Object/ETag", ANY, DELETE_OBJECTS);
    addRule("/Delete/Object/VersionId", supportValues("|null"), DELETE_OBJECTS);
  }

  private RequestRules() {}

  /** Returns a rule under which another value is invalid. */
  private static Rule requireValues(String pattern) {
    return new Rule(Pattern.compile(pattern), Code.INVALID_ARGUMENT);
  }

  /** Returns a rule under which another value is valid in S3, but not implemented. */
  private static Rule supportValues(String pattern) {
    return new Rule(Pattern.compile(pattern), Code.NOT_IMPLEMENTED);
  }

  private static void addRule(String names, Rule rule, S3Operation... operations) {
    for (String name : NAME_SPLITTER.split(names)) {
      Arrays.stream(operations).forEach(operation -> RULES.put(operation, name, rule));
    }
  }

  static void checkHead(S3Operation operation, RequestHead request) {
    request
        .parameters()
        .forEach(
            (name, value) -> {
              // S3 ignores the other x- parameters. Those with x-amz- are checked as headers.
              if (!Ascii.toLowerCase(name).startsWith("x-")) {
                checkInput(operation, "?" + name, value);
              }
            });
    for (Map.Entry<String, String> header : request.headers()) {
      String name = Ascii.toLowerCase(header.getKey());
      if (name.startsWith(ObjectMetadata.METADATA_PREFIX)) {
        checkInput(operation, ObjectMetadata.METADATA_PREFIX, header.getValue());
      } else if (isSignificantHeader(name)) {
        checkInput(operation, name, String.join(",", request.headers().getAll(name)));
      }
    }
  }

  /** These headers are refused unless the table has them. Others, like Referer, are ignored. */
  private static boolean isSignificantHeader(String name) {
    return name.startsWith("x-amz-")
        || name.startsWith("if-")
        || name.equals("range")
        || name.equals("content-range");
  }

  static void checkDocument(S3Operation operation, XmlElement root) {
    checkElement(operation, "", root);
  }

  private static void checkElement(S3Operation operation, String parentPath, XmlElement element) {
    String path = parentPath + "/" + element.name();
    checkInput(operation, path, element.text());
    element.children().forEach(child -> checkElement(operation, path, child));
  }

  private static void checkInput(S3Operation operation, String name, String value) {
    Rule rule = RULES.get(operation, name);
    if (rule == null) {
      // The value is not shown, because it may be an encryption key.
      throw new S3Exception(Code.NOT_IMPLEMENTED, operation + " does not support " + name);
    }
    if (!rule.equals(ANY) && !rule.values().matcher(value).matches()) {
      throw new S3Exception(
          rule.refusal(),
          "%s does not support the value '%s' of %s; it must match '%s'"
              .formatted(operation, Ascii.truncate(value, 100, "..."), name, rule.values()));
    }
  }
}
