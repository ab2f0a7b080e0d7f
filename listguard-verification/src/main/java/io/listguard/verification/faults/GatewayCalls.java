package io.listguard.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.listguard.objectstore.s3.XmlElement;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Result;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * Runs a {@link Call} as S3 requests to a gateway, and blocks. A lost reply or a 500 leaves a
 * mutation's outcome unknown; every other error means that it was not applied.
 *
 * @param retries whether a mutation is abandoned early and then retried, as an SDK retries it
 */
record GatewayCalls(S3HttpClient http, boolean retries) {
  private static final int MAX_ATTEMPT_COUNT = 5;

  private static final byte[] NO_BODY = {};
  private static final Result REFUSED = new Result.Refused(ErrorCode.UNAVAILABLE);

  enum ListVersion {
    V1,
    V2
  }

  @SuppressWarnings("ArrayRecordComponent") // No request is compared or changed.
  private record Request(
      String method,
      String path,
      Map<String, String> parameters,
      Map<String, String> headers,
      byte[] body) {}

  GatewayCalls(S3HttpClient http) {
    this(http, /* retries= */ false);
  }

  /** Supports puts, renames, {@link Call.DeleteObject}, and lookups and reads of files. */
  Result executeCall(Call call) {
    if (call instanceof Call.Put put) {
      return putObject(put, Map.of());
    }
    if (call instanceof Call.ConditionalPut put) {
      Map<String, String> headers = Map.of("if-match", quoteEtag(put.expectedEtag()));
      return executeMutation(
          new Request("PUT", put.path(), Map.of(), headers, put.content().toBytes()),
          new Result.Rejected(ErrorCode.PRECONDITION_FAILED));
    }
    if (call instanceof Call.Rename rename) {
      Map<String, String> headers =
          addCondition(
              Map.of("x-amz-rename-source", http.encodePath(rename.path())), rename.overwrite());
      return executeMutation(
          new Request("PUT", rename.destination(), Map.of("renameObject", ""), headers, NO_BODY),
          new Result.Rejected(ErrorCode.ALREADY_EXISTS));
    }
    if (call instanceof Call.DeleteObject) {
      return executeMutation(
          new Request("DELETE", call.path(), Map.of(), Map.of(), NO_BODY), REFUSED);
    }
    if (call instanceof Call.Lookup || call instanceof Call.Read) {
      return getObject(call.path(), /* headOnly= */ call instanceof Call.Lookup);
    }
    throw new IllegalArgumentException(call + " has no S3 request");
  }

  Result putObject(Call.Put put, Map<String, String> attributes) {
    Map<String, String> headers = addCondition(attributes, put.overwrite());
    return executeMutation(
        new Request("PUT", put.path(), Map.of(), headers, put.content().toBytes()),
        new Result.Rejected(ErrorCode.ALREADY_EXISTS));
  }

  /** The copy is refused unless {@code source} has {@code expectedEtag}. */
  Result copyObject(
      String source, String expectedEtag, String destination, Map<String, String> attributes) {
    Map<String, String> headers = new HashMap<>(attributes);
    headers.put("x-amz-copy-source", http.encodePath(source));
    headers.put("x-amz-copy-source-if-match", quoteEtag(expectedEtag));
    return executeMutation(
        new Request("PUT", destination, Map.of(), headers, NO_BODY),
        new Result.Refused(ErrorCode.PRECONDITION_FAILED));
  }

  private static Map<String, String> addCondition(Map<String, String> headers, boolean overwrite) {
    return overwrite
        ? headers
        : ImmutableMap.<String, String>builder()
            .putAll(headers)
            .put("if-none-match", "*")
            .buildOrThrow();
  }

  private static String quoteEtag(String etag) {
    return '"' + etag + '"';
  }

  /** All attempts are one call, so none may take effect after one of them has been answered. */
  private Result executeMutation(Request request, Result failedPrecondition) {
    if (!retries) {
      return sendAttempt(request, request.headers(), Subtree.CALL_TIMEOUT, failedPrecondition);
    }
    Map<String, String> headers = new HashMap<>(request.headers());
    headers.put("amz-sdk-invocation-id", UUID.randomUUID().toString());
    Duration timeout = Duration.ofMillis(1L << Scenarios.getRandom().nextInt(10));
    boolean mayBeApplied = false;
    for (int i = 0; i < MAX_ATTEMPT_COUNT; i++) {
      Result result =
          sendAttempt(
              request, headers, i == 0 ? timeout : Subtree.CALL_TIMEOUT, failedPrecondition);
      if (result.isAnswer()) {
        return result;
      }
      mayBeApplied |= result instanceof Result.Unknown;
      Scenarios.sleepUpTo(timeout);
    }
    return mayBeApplied ? new Result.Unknown() : REFUSED;
  }

  private Result sendAttempt(
      Request request, Map<String, String> headers, Duration timeout, Result failedPrecondition) {
    HttpResponse<byte[]> response;
    try {
      response =
          http.sendRequest(
              request.method(),
              request.path(),
              request.parameters(),
              headers,
              request.body(),
              timeout);
    } catch (ConnectException e) {
      return REFUSED;
    } catch (IOException e) {
      return new Result.Unknown();
    }
    // A long copy has its error after the status 200.
    if (response.statusCode() / 100 == 2
        && !new String(response.body(), UTF_8).contains("<Error>")) {
      return new Result.Applied();
    }
    return switch (S3HttpClient.parseErrorCode(response)) {
      case "NoSuchKey" -> new Result.Rejected(ErrorCode.NOT_FOUND);
      case "PreconditionFailed" -> failedPrecondition;
      case "InternalError" -> new Result.Unknown();
      default -> REFUSED;
    };
  }

  private Result getObject(String path, boolean headOnly) {
    HttpResponse<byte[]> response;
    try {
      response = http.sendRequest(headOnly ? "HEAD" : "GET", path, Map.of());
    } catch (IOException e) {
      return REFUSED;
    }
    if (response.statusCode() != 200) {
      return response.statusCode() == 404 ? new Result.Rejected(ErrorCode.NOT_FOUND) : REFUSED;
    }
    return headOnly
        ? new Result.FoundFile(
            response.headers().firstValueAsLong("content-length").orElseThrow(),
            response.headers().firstValue("etag").orElseThrow().replace("\"", ""))
        : new Result.FoundFile(response.body().length, Content.computeEtag(response.body()));
  }

  /**
   * Reads every page. A recursive S3 listing has only the directories with markers, so the others
   * are derived from its keys: it matches the model only if {@code list} has no start key.
   */
  Result listObjects(Call.ListDirectory list, ListVersion version) {
    String prefix = list.path().substring(1) + "/";
    Map<String, String> parameters = new HashMap<>(Map.of("prefix", prefix));
    if (version == ListVersion.V2) {
      parameters.put("list-type", "2");
    }
    if (!list.recursive()) {
      parameters.put("delimiter", "/");
    }
    if (list.pageSize() > 0) {
      parameters.put("max-keys", String.valueOf(list.pageSize()));
    }
    if (!list.startAfter().isEmpty()) {
      parameters.put(
          version == ListVersion.V2 ? "start-after" : "marker", prefix + list.startAfter());
    }
    List<ListedEntry> entries = new ArrayList<>();
    while (true) {
      HttpResponse<byte[]> response;
      try {
        response = http.sendRequest("GET", "", parameters);
      } catch (IOException e) {
        return REFUSED;
      }
      if (response.statusCode() != 200) {
        return REFUSED;
      }
      XmlElement page = XmlElement.parseDocument(response.body());
      Iterables.addAll(entries, parseEntries(page, prefix));
      if (!Boolean.parseBoolean(page.getText("IsTruncated"))) {
        return new Result.Listed(list.recursive() ? addDirectories(entries) : entries);
      }
      if (version == ListVersion.V2) {
        parameters.put("continuation-token", page.getText("NextContinuationToken"));
      } else {
        parameters.put(
            "marker",
            Objects.requireNonNullElseGet(
                page.findText("NextMarker"),
                () -> prefix + entries.get(entries.size() - 1).name()));
      }
    }
  }

  /** Keeps the received order among the objects and among the common prefixes. */
  private static Iterable<ListedEntry> parseEntries(XmlElement page, String prefix) {
    List<ListedEntry> files =
        page.getChildren("Contents")
            .filter(file -> !file.getText("Key").equals(prefix))
            .map(
                file ->
                    new ListedEntry(
                        file.getText("Key").substring(prefix.length()),
                        Long.parseLong(file.getText("Size"))))
            .toList();
    List<ListedEntry> directories =
        page.getChildren("CommonPrefixes")
            .map(common -> new ListedEntry(common.getText("Prefix").substring(prefix.length()), 0))
            .toList();
    return Iterables.mergeSorted(
        List.of(files, directories), Comparator.comparing(ListedEntry::name));
  }

  private static List<ListedEntry> addDirectories(List<ListedEntry> files) {
    List<ListedEntry> entries = new ArrayList<>();
    Set<String> directories = new HashSet<>();
    for (ListedEntry file : files) {
      String name = file.name();
      for (int end = name.indexOf('/'); end >= 0; end = name.indexOf('/', end + 1)) {
        if (directories.add(name.substring(0, end + 1))) {
          entries.add(new ListedEntry(name.substring(0, end + 1), 0));
        }
      }
      if (!name.endsWith("/")) {
        entries.add(file);
      }
    }
    return entries;
  }
}
