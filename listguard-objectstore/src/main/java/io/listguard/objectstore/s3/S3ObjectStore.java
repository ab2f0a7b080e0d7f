package io.listguard.objectstore.s3;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Preconditions;
import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.math.LongMath;
import io.listguard.common.Futures;
import io.listguard.objectstore.BufferGuard;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.WriteMode;
import io.listguard.protocol.rpc.EventLoops;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An {@link ObjectStore} over the S3 protocol. */
public final class S3ObjectStore implements ObjectStore {
  /** Only Ceph appends its instance and zone to a request id of this form. */
  private static final Pattern CEPH_REQUEST_ID = Pattern.compile("tx[0-9a-f]{21}-[0-9a-f]{10}-.+");

  private final S3Config config;
  private final RequestSigner.Key fixedKey;
  private final @Nullable CredentialsCache credentials;
  private final Runnable providerCloser;
  private final RequestSigner signer;
  private final HttpConnectionPool connections;
  private final DeleteBatcher deleteBatcher;

  /** The store's clock minus ours, as of the last refusal. It keeps signatures valid under skew. */
  private volatile long clockOffsetMillis;

  /** Whether the store has refused a body for its missing digest, as under Object Lock. */
  private volatile boolean requiresDigest;

  /**
   * Whether a listing or a reading of the clock came from Ceph. Version 16 ignores S3's conditions
   * on the source of a copy. It has its own header for a whole object, and none for a part.
   */
  private volatile boolean isCeph;

  /** Whether a HEAD has returned a version id. Object lock requires a versioned bucket. */
  private volatile boolean mayHaveLocks;

  public S3ObjectStore(S3Config config) {
    this(config, EventLoops.getShared());
  }

  public S3ObjectStore(S3Config config, EventLoops eventLoops) {
    this(config, eventLoops, eventLoops);
  }

  /**
   * {@code changeLoops} send the requests that have a deadline and no body: the reconciler's copies
   * and deletes. They are many, and tolerate a long poll interval (journal/1210-cold-threads.md).
   */
  public S3ObjectStore(S3Config config, EventLoops eventLoops, EventLoops changeLoops) {
    this(
        config,
        eventLoops,
        changeLoops,
        config.credentialsProvider().isEmpty()
            ? null
            : CredentialsProviders.load(config.credentialsProvider()));
  }

  /** {@code provider} replaces the credentials of {@code config}. It may block. */
  public S3ObjectStore(S3Config config, Supplier<StoreCredentials> provider) {
    this(config, EventLoops.getShared(), EventLoops.getShared(), provider);
  }

  private S3ObjectStore(
      S3Config config,
      EventLoops eventLoops,
      EventLoops changeLoops,
      @Nullable Supplier<StoreCredentials> provider) {
    this.config = config;
    fixedKey = new RequestSigner.Key(config.credentials());
    credentials = provider == null ? null : new CredentialsCache(provider, Ticker.systemTicker());
    providerCloser =
        provider instanceof CredentialsProviders.Loaded loaded ? loaded::close : () -> {};
    signer = new RequestSigner(config);
    deleteBatcher = new DeleteBatcher(config.idleTimeout(), Ticker.systemTicker());
    connections = new HttpConnectionPool(config, eventLoops, changeLoops);
  }

  @Override
  public ObjectMetadata addDefaultEncryption(ObjectMetadata metadata) {
    return metadata.withDefaultEncryption(config.encryption(), config.kmsKeyId());
  }

  private Map<String, String> formatAttributes(ObjectMetadata metadata) {
    return AttributeFormat.toHeaders(addDefaultEncryption(metadata));
  }

  /** With an empty key, the request would create or delete the bucket. */
  private static S3Request createRequest(
      HttpMethod method, String key, @Nullable Instant deadline) {
    Preconditions.checkArgument(!key.isEmpty(), "key is empty");
    return new S3Request(method, key, deadline);
  }

  @Override
  public CompletableFuture<String> putObject(
      String key,
      ByteBuffer content,
      ObjectMetadata metadata,
      @Nullable Instant deadline,
      WriteMode mode) {
    return sendContent(
        () ->
            createRequest(PUT, key, deadline)
                .setWriteMode(mode)
                .addHeaders(formatAttributes(metadata)),
        content);
  }

  private CompletableFuture<String> sendContent(
      Supplier<S3Request> requestFactory, ByteBuffer content) {
    S3Request request = requestFactory.get();
    ByteBuffer body = content.slice();
    if (requiresDigest
        || request.headers.containsKey(ObjectMetadata.LOCK_MODE)
        || request.headers.containsKey(ObjectMetadata.LEGAL_HOLD)) {
      // S3 locks an object only if its request has a digest.
      request.addHeader("content-md5", RequestSigner.computeContentMd5(content));
    }
    return Futures.recover(
        sendForHeaders(request.setBody(body), headers -> S3Format.unquoteEtag(headers.get("etag"))),
        ObjectStoreException.class,
        failure -> {
          if (failure.isTransient()
              || request.headers.containsKey("content-md5")
              || !String.valueOf(failure.getMessage())
                  .matches("(?is).* failed: 400 .*Content-MD5.*")) {
            throw failure;
          }
          requiresDigest = true;
          return sendContent(requestFactory, body);
        });
  }

  @Override
  public CompletableFuture<Integer> readObject(
      String key,
      @Nullable String expectedEtag,
      long offset,
      ByteBuffer destination,
      BufferGuard guard) {
    if (!destination.hasRemaining()) {
      return completedFuture(0);
    }
    ByteBuffer view = destination.slice();
    return send(
        new RangeReader<>(
            createGet(key, expectedEtag, offset, view.remaining()),
            offset,
            content -> guard.runIfOpen(() -> view.put(content.nioBuffer())),
            () -> {
              destination.position(destination.position() + view.position());
              return view.position();
            }));
  }

  @Override
  public CompletableFuture<InputStream> openObject(
      String key, @Nullable String expectedEtag, long offset, long length) {
    return send(
        new BodyStream().createReader(createGet(key, expectedEtag, offset, length), offset));
  }

  private static S3Request createGet(
      String key, @Nullable String expectedEtag, long offset, long length) {
    long end = LongMath.saturatedAdd(offset, length);
    return createRequest(GET, key, null)
        .addHeader("if-match", S3Format.quoteEtag(expectedEtag))
        .addHeader("range", "bytes=" + offset + "-" + (end == Long.MAX_VALUE ? "" : end - 1));
  }

  @Override
  public CompletableFuture<ObjectHead> headObject(String key) {
    return sendForHeaders(
        createRequest(HEAD, key, null),
        headers -> {
          if (headers.contains("x-amz-version-id")) {
            mayHaveLocks = true;
          }
          return AttributeFormat.parseHead(key, headers);
        });
  }

  @Override
  public CompletableFuture<Void> checkLockAccess(String key) {
    return mayHaveLocks
        ? Futures.runAll(
            List.of("retention", "legal-hold"), subresource -> checkReadAccess(key, subresource))
        : completedFuture(null);
  }

  /** Stores differ in how they say that an object or its bucket has no lock, but deny with 403. */
  private CompletableFuture<Void> checkReadAccess(String key, String subresource) {
    var reader =
        new ResponseReader<>(
            createRequest(GET, key, null).addParameter(subresource, ""), (headers, body) -> body);
    CompletableFuture<Void> reply = send(reader).thenRun(() -> {});
    return Futures.recover(
        reply,
        ObjectStoreException.class,
        failure -> failure.isTransient() || reader.isDenied() ? reply : completedFuture(null));
  }

  @Override
  public CompletableFuture<String> readTags(String key) {
    return ObjectStoreException.recover(
        send(
            new ResponseReader<>(
                createRequest(GET, key, null).addParameter("tagging", ""),
                // Ceph sends no document for some objects without tags.
                (headers, body) ->
                    "0".equals(headers.get("content-length"))
                            || (body.length == 0 && headers.contains("transfer-encoding"))
                        ? ""
                        : AttributeFormat.parseTags(S3Format.parseResult(body)))),
        Kind.UNSUPPORTED,
        refusal -> completedFuture(""));
  }

  @Override
  public CompletableFuture<Map<String, String>> readGrants(String key) {
    return ObjectStoreException.recover(
        sendForXml(
            createRequest(GET, key, null).addParameter("acl", ""), AttributeFormat::parseGrants),
        Kind.UNSUPPORTED,
        refusal -> completedFuture(Map.of()));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(ListRequest request) {
    // A start below the prefix selects nothing, and SeaweedFS answers it with wrong keys.
    boolean startsBelow =
        request.prefix().startsWith(request.startAfter())
            && !request.prefix().equals(request.startAfter());
    return sendForXml(
        createListRequest(request.prefix())
            .addParameter("list-type", 2)
            .addParameter("delimiter", Strings.emptyToNull(request.delimiter()))
            .addParameter(
                "start-after", startsBelow ? null : Strings.emptyToNull(request.startAfter()))
            .addParameter("continuation-token", request.continuationToken())
            .addParameter("max-keys", request.maxKeys()),
        S3Format::parseListPage);
  }

  private static S3Request createListRequest(String prefix) {
    return new S3Request(GET, "", null)
        .addParameter("encoding-type", "url")
        .addParameter("prefix", prefix);
  }

  @Override
  public CompletableFuture<String> copyObject(
      CopySource source,
      String key,
      ObjectMetadata metadata,
      @Nullable Instant deadline,
      WriteMode mode) {
    return sendCopy(
        createRequest(PUT, key, deadline)
            .setWriteMode(mode)
            .addHeader(
                "x-amz-copy-if-match", isCeph ? S3Format.quoteEtag(source.expectedEtag()) : null)
            .addHeader("x-amz-metadata-directive", "REPLACE")
            .addHeader(
                "x-amz-tagging-directive",
                metadata.headers().containsKey(ObjectMetadata.TAGGING) ? "REPLACE" : null)
            .addHeaders(formatAttributes(metadata)),
        source);
  }

  private CompletableFuture<String> sendCopy(S3Request request, CopySource source) {
    Instant date = source.expectedLastModified();
    if (date != null) {
      request
          .addHeader(
              "x-amz-copy-source-if-modified-since",
              DateFormatter.format(Date.from(date.minusSeconds(1))))
          .addHeader(
              "x-amz-copy-source-if-unmodified-since", DateFormatter.format(Date.from(date)));
    }
    return sendForXml(
        request
            .addHeader("x-amz-copy-source", signer.encodePath(source.key()))
            .addHeader("x-amz-copy-source-if-match", S3Format.quoteEtag(source.expectedEtag())),
        S3Format::parseEtag);
  }

  @Override
  public CompletableFuture<Void> deleteObject(
      String key, @Nullable Instant deadline, @Nullable String expectedEtag) {
    return sendDelete(
        createRequest(DELETE, key, deadline)
            .addHeader("if-match", S3Format.quoteEtag(expectedEtag)),
        Kind.NOT_FOUND);
  }

  private CompletableFuture<Void> sendDelete(S3Request request, Kind absentKind) {
    return ObjectStoreException.recover(
        sendForHeaders(request, headers -> headers).thenRun(() -> {}),
        absentKind,
        absence -> completedFuture(null));
  }

  @Override
  public CompletableFuture<Map<String, ObjectStoreException>> deleteObjects(
      List<String> keys, @Nullable Instant deadline) {
    if (keys.isEmpty() || !keys.stream().allMatch(S3Format::isValidInXml)) {
      return deleteSeparately(keys, deadline);
    }
    return deleteBatcher.deleteKeys(keys, batch -> sendBatchDelete(batch, deadline));
  }

  private CompletableFuture<Map<String, ObjectStoreException>> sendBatchDelete(
      List<String> keys, @Nullable Instant deadline) {
    ByteBuffer body = S3Format.formatDeleteRequest(keys);
    return sendForXml(
        new S3Request(POST, "", deadline)
            .addParameter("delete", "")
            .addHeader("content-md5", RequestSigner.computeContentMd5(body))
            .setBody(body),
        result -> sortFailures(keys, S3Format.parseDeleteFailures(result)));
  }

  private CompletableFuture<Map<String, ObjectStoreException>> deleteSeparately(
      List<String> keys, @Nullable Instant deadline) {
    Map<String, ObjectStoreException> failures = new ConcurrentHashMap<>();
    return Futures.mapAll(
            keys,
            key ->
                Futures.recover(
                    deleteObject(key, deadline),
                    ObjectStoreException.class,
                    failure -> {
                      failures.put(key, failure);
                      return completedFuture(null);
                    }))
        .thenApply(unused -> sortFailures(keys, failures));
  }

  private static Map<String, ObjectStoreException> sortFailures(
      List<String> keys, Map<String, ObjectStoreException> failures) {
    Map<String, ObjectStoreException> sorted = new LinkedHashMap<>();
    keys.forEach(key -> sorted.computeIfAbsent(key, failures::get));
    return sorted;
  }

  @Override
  public CompletableFuture<MultipartUpload> createUpload(
      String key, ObjectMetadata metadata, @Nullable Instant deadline) {
    return sendForXml(
        createRequest(POST, key, deadline)
            .addParameter("uploads", "")
            .addHeaders(formatAttributes(metadata)),
        result -> new MultipartUpload(key, result.getText("UploadId")));
  }

  private static S3Request createUploadRequest(
      HttpMethod method, MultipartUpload upload, @Nullable Instant deadline) {
    return createRequest(method, upload.key(), deadline)
        .addParameter("uploadId", upload.uploadId());
  }

  @Override
  public CompletableFuture<UploadedPart> uploadPart(
      MultipartUpload upload, int partNumber, ByteBuffer content, @Nullable Instant deadline) {
    return sendContent(
            () -> createUploadRequest(PUT, upload, deadline).addParameter("partNumber", partNumber),
            content)
        .thenApply(etag -> new UploadedPart(partNumber, etag));
  }

  @Override
  public CompletableFuture<UploadedPart> copyPart(
      MultipartUpload upload,
      int partNumber,
      CopySource source,
      long offset,
      long length,
      @Nullable Instant deadline) {
    S3Request request =
        createUploadRequest(PUT, upload, deadline)
            .addParameter("partNumber", partNumber)
            .addHeader("x-amz-copy-source-range", "bytes=" + offset + "-" + (offset + length - 1));
    return sendCopy(request, source)
        .thenCompose(
            etag ->
                verifyPartSource(source).thenApply(unused -> new UploadedPart(partNumber, etag)));
  }

  /**
   * A part has no effect before its upload is completed, so its source can be checked afterwards.
   */
  private CompletableFuture<Void> verifyPartSource(CopySource source) {
    if (!isCeph || source.expectedEtag() == null) {
      return completedFuture(null);
    }
    return sendForHeaders(
            createRequest(HEAD, source.key(), null)
                .addHeader("if-match", S3Format.quoteEtag(source.expectedEtag())),
            headers -> headers)
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<String> completeUpload(
      MultipartUpload upload,
      List<UploadedPart> parts,
      @Nullable Instant deadline,
      WriteMode mode) {
    return sendForXml(
        createUploadRequest(POST, upload, deadline)
            .setWriteMode(mode)
            .setBody(S3Format.formatCompletion(parts)),
        S3Format::parseEtag);
  }

  @Override
  public CompletableFuture<Void> abortUpload(MultipartUpload upload, @Nullable Instant deadline) {
    return sendDelete(createUploadRequest(DELETE, upload, deadline), Kind.NO_SUCH_UPLOAD);
  }

  @Override
  public CompletableFuture<UploadPage> listUploads(
      String prefix, @Nullable MultipartUpload startAfter) {
    S3Request request = createListRequest(prefix).addParameter("uploads", "");
    if (startAfter != null) {
      request
          .addParameter("key-marker", startAfter.key())
          .addParameter("upload-id-marker", startAfter.uploadId());
    }
    return sendForXml(request, S3Format::parseUploadPage)
        .thenCompose(
            page ->
                startAfter == null
                        && prefix.endsWith("/")
                        && page.uploads().isEmpty()
                        && page.nextStartAfter() == null
                    ? findUploadsWithoutPrefix(prefix)
                    : completedFuture(page));
  }

  /** MinIO takes a prefix for an exact key, and without one returns all uploads in one page. */
  private CompletableFuture<UploadPage> findUploadsWithoutPrefix(String prefix) {
    return listUploads("", null)
        .thenApply(
            page ->
                new UploadPage(
                    page.uploads().stream()
                        .filter(pending -> pending.upload().key().startsWith(prefix))
                        .toList(),
                    null));
  }

  @Override
  public CompletableFuture<Instant> readClock() {
    return sendForHeaders(
        createListRequest("").addParameter("list-type", 2).addParameter("max-keys", 0),
        headers -> Instant.ofEpochMilli(headers.getTimeMillis("date")));
  }

  /** Returns whether a delete in the bucket keeps the old version. */
  public CompletableFuture<Boolean> isVersioned() {
    return sendForXml(
        new S3Request(GET, "", null).addParameter("versioning", ""),
        result -> "Enabled".equals(result.findText("Status")));
  }

  private <T> CompletableFuture<T> sendForHeaders(
      S3Request request, Function<HttpHeaders, T> parser) {
    return send(new ResponseReader<>(request, (headers, body) -> parser.apply(headers)));
  }

  private <T> CompletableFuture<T> sendForXml(S3Request request, Function<XmlElement, T> parser) {
    return send(
        new ResponseReader<>(request, (headers, body) -> parser.apply(S3Format.parseResult(body))));
  }

  private <T> CompletableFuture<T> send(ResponseReader<T> reader) {
    CredentialsCache cache = credentials;
    if (cache == null) {
      return sendSigned(reader, fixedKey);
    }
    return cache
        .getKey()
        .thenCompose(
            key ->
                Futures.recover(
                    sendSigned(reader, key),
                    ObjectStoreException.class,
                    failure -> {
                      if (key.credentials().sessionToken().isEmpty()
                          || !reader.mayHaveRefusedToken()) {
                        throw failure;
                      }
                      cache.invalidate(key);
                      throw new ObjectStoreException(
                          Kind.UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
                    }));
  }

  private <T> CompletableFuture<T> sendSigned(ResponseReader<T> reader, RequestSigner.Key key) {
    try {
      Instant now = Instant.now().plusMillis(clockOffsetMillis);
      FullHttpRequest signed = signer.signRequest(reader.request, key, now);
      if (reader.request.deadline != null && !reader.request.body.hasRemaining()) {
        connections.sendBackgroundRequest(signed, reader);
      } else {
        connections.sendRequest(signed, reader);
      }
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(
          new ObjectStoreException(
              Kind.REJECTED, "Cannot encode " + reader.request + ": " + e.getMessage()));
    }
    return reader.result.whenComplete(
        (value, failure) -> {
          if (reader.request.key.isEmpty()
              && CEPH_REQUEST_ID
                  .matcher(reader.getHeaders().get("x-amz-request-id", ""))
                  .matches()) {
            isCeph = true;
          }
          Long storeMillis = failure == null ? null : reader.getHeaders().getTimeMillis("date");
          if (storeMillis != null) {
            clockOffsetMillis = storeMillis - System.currentTimeMillis();
          }
        });
  }

  @Override
  public void close() {
    connections.close();
    providerCloser.run();
  }
}
