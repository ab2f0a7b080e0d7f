package io.listguard.simulator;

import com.google.common.base.Splitter;
import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.s3api.S3Operation;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One access to the store, logged when it has taken effect. A copy is a GET and a PUT, and each key
 * of DeleteObjects is a DELETE.
 *
 * @param timeMillis the machine's wall clock, without the store's skew
 * @param operation GET, HEAD, LIST, PUT or DELETE
 * @param key the key, or the prefix of a listing
 * @param resultCount the number of objects and common prefixes that a read or listing showed
 * @param startKey the first key that a listing covered
 * @param endKey the first key that a listing did not cover, or empty if it reached the prefix's end
 * @param recursive whether it is a listing without a delimiter, which shows the keys at any depth
 */
public record LoggedRequest(
    long timeMillis,
    S3Operation operation,
    String key,
    int resultCount,
    String startKey,
    String endKey,
    boolean recursive) {
  public static final String FILE_NAME = "requests.log";

  /** Parses one line of {@link #FILE_NAME}. */
  public static LoggedRequest parse(String line) {
    List<String> fields =
        Splitter.on('\t')
            .splitToStream(line)
            .map(field -> URLDecoder.decode(field, StandardCharsets.UTF_8))
            .toList();
    return new LoggedRequest(
        Long.parseLong(fields.get(0)),
        S3Operation.valueOf(fields.get(1)),
        fields.get(2),
        Integer.parseInt(fields.get(3)),
        fields.get(4),
        fields.get(5),
        Boolean.parseBoolean(fields.get(6)));
  }

  String formatLine() {
    return Stream.of(timeMillis, operation, key, resultCount, startKey, endKey, recursive)
        .map(field -> SignatureV4.PATH_ESCAPER.escape(field.toString()))
        .collect(Collectors.joining("\t"));
  }
}
