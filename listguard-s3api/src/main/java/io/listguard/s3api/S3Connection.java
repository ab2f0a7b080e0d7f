package io.listguard.s3api;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Futures;
import io.listguard.common.LastResultCache;
import io.listguard.protocol.rpc.EventLoops;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one connection in order. While the backend is busy, at most one read of
 * the socket is buffered, so memory does not grow with the size of an object.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class S3Connection extends ChannelInboundHandlerAdapter {
  private static final LastResultCache<Long, AsciiString> DATES =
      new LastResultCache<>(
          second -> AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(second)))));

  private static final AsciiString REQUEST_ID = AsciiString.cached("x-amz-request-id");
  private static final long IDLE_DOWNLOAD_TIMEOUT_SECONDS = 20;

  private final Channel channel;
  private final String clientAddress;
  private final InstantSource clock;
  private final Authenticator authenticator;
  private final String bucket;
  private final Deque<HttpObject> inbound = new ArrayDeque<>();
  private @Nullable Exchange exchange;
  private @Nullable Throwable rejection;
  private CompletableFuture<Void> requestEnd = new CompletableFuture<>();
  private String requestId = "";
  private boolean headRequest;
  private boolean keepAlive;
  private boolean allowsChunks;
  private boolean busy;

  S3Connection(Channel channel, InstantSource clock, Authenticator authenticator, String bucket) {
    this.channel = channel;
    this.clientAddress = EventLoops.getRemoteHost(channel);
    this.clock = clock;
    this.authenticator = authenticator;
    this.bucket = bucket;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    inbound.add((HttpObject) message);
    processInbound();
  }

  private void processInbound() {
    while (!busy && !inbound.isEmpty()) {
      HttpObject message = inbound.remove();
      try {
        if (message.decoderResult().isFailure()) {
          closeWithError(
              new IllegalArgumentException(
                  "Malformed HTTP request: " + message.decoderResult().cause().getMessage()));
        } else if (message instanceof HttpRequest request) {
          startExchange(request);
        } else {
          acceptContent((HttpContent) message);
        }
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    channel.config().setAutoRead(inbound.isEmpty());
  }

  private void startExchange(HttpRequest request) {
    requestId = Long.toHexString(ThreadLocalRandom.current().nextLong());
    keepAlive = HttpUtil.isKeepAlive(request);
    allowsChunks = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    headRequest = request.method().equals(HttpMethod.HEAD);
    rejection = null;
    requestEnd = new CompletableFuture<>();
    boolean continueExpected = HttpUtil.is100ContinueExpected(request);
    await(
        Futures.call(() -> openExchange(RequestHead.parse(request))),
        opened -> {
          exchange = opened;
          if (continueExpected) {
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
          }
        },
        continueExpected ? this::closeWithError : this::reject);
  }

  private CompletableFuture<Exchange> openExchange(RequestHead head) {
    Stopwatch age = Stopwatch.createStarted();
    CompletableFuture<Void> end = requestEnd;
    return authenticator
        .authenticate(head, clientAddress, clock.instant())
        .thenApply(
            authentication -> {
              head.copyParametersToHeaders();
              if (!head.bucket().equals(bucket)
                  && !(head.encodedPath().equals("/") && head.method().equals("GET"))) {
                throw new S3Exception(
                    S3Exception.Code.NO_SUCH_BUCKET,
                    "This endpoint serves only the bucket " + bucket + ", in path style");
              }
              return new Exchange(
                  authentication.backend(),
                  bucket,
                  head,
                  authentication.seed(),
                  age.elapsed(),
                  end);
            });
  }

  /**
   * Discards the rest of the body, because most clients read no response before they have sent it.
   */
  private void reject(Throwable failure) {
    rejection = failure;
    if (exchange != null) {
      exchange.abort();
      exchange = null;
    }
  }

  private void acceptContent(HttpContent content) {
    Exchange current = exchange;
    Runnable next = content instanceof LastHttpContent ? this::finishExchange : () -> {};
    if (current == null || !content.content().isReadable()) {
      next.run();
      return;
    }
    byte[] bytes = ByteBufUtil.getBytes(content.content());
    await(
        Futures.call(() -> current.acceptBody(bytes)),
        unused -> next.run(),
        failure -> {
          reject(failure);
          next.run();
        });
  }

  private void finishExchange() {
    try {
      if (exchange != null) {
        Exchange finished = exchange;
        CompletableFuture<S3Response> response = finished.finish();
        exchange = null;
        if (allowsChunks && finished.allowsEarlyResponse()) {
          awaitLongRequest(finished, response);
        } else {
          await(response, this::sendResponse, this::sendError);
        }
      }
    } catch (RuntimeException e) {
      reject(e);
    }
    if (rejection != null) {
      sendError(rejection);
    }
  }

  private void awaitLongRequest(Exchange finished, CompletableFuture<S3Response> result) {
    var early = new EarlyResponse(channel, () -> addCommonHeaders(finished.createEarlyHead()));
    await(
        result,
        response -> {
          if (early.stopPadding()) {
            endEarlyResponse(response);
          } else {
            sendResponse(response);
          }
        },
        failure -> {
          if (!early.stopPadding()) {
            sendError(failure);
          } else if (finished.allowsEmbeddedError()) {
            sendError(failure, this::endEarlyResponse);
          } else {
            // A client would take a complete body for a success.
            sendError(failure, unused -> channel.close());
          }
        });
  }

  private void endEarlyResponse(S3Response response) {
    requestEnd.complete(null);
    endResponse(EarlyResponse.toLastContent(response));
  }

  /** Holds back inbound messages until {@code future} is done, then continues on the event loop. */
  private <T> void await(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    if (future.isDone()) {
      Futures.addCallback(future, onSuccess, onFailure);
      return;
    }
    busy = true;
    future.whenCompleteAsync(
        (value, failure) -> {
          busy = false;
          Futures.addCallback(future, onSuccess, onFailure);
          processInbound();
        },
        channel.eventLoop());
  }

  private void closeWithError(Throwable failure) {
    reject(failure);
    keepAlive = false;
    sendError(failure);
    busy = true;
  }

  private void sendError(Throwable failure) {
    sendError(failure, this::sendResponse);
  }

  private void sendError(Throwable failure, Consumer<S3Response> sender) {
    S3Exception error = S3Errors.convert(failure);
    if (error.getCode() == S3Exception.Code.NO_RESPONSE) {
      channel.close();
    } else {
      sender.accept(
          S3Errors.describe(new XmlBuilder("Error"), error)
              .add("RequestId", requestId)
              .toResponse(error.getCode().getHttpStatus()));
    }
  }

  private HttpHeaders addCommonHeaders(S3Response response) {
    HttpUtil.setKeepAlive(response.headers, HttpVersion.HTTP_1_1, keepAlive);
    return response
        .headers
        .set(HttpHeaderNames.DATE, DATES.get(clock.instant().getEpochSecond()))
        .set(REQUEST_ID, requestId);
  }

  private void sendResponse(S3Response response) {
    requestEnd.complete(null);
    addCommonHeaders(response).set(HttpHeaderNames.CONTENT_LENGTH, response.range.length());
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status);
    if (response.source != null) {
      channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, response.headers));
      await(
          response
              .range
              .transfer(response.source, bytes -> sendContent(bytes, response.isMemoryLow))
              .whenComplete((unused, failure) -> response.bufferRelease.run()),
          unused -> endResponse(LastHttpContent.EMPTY_LAST_CONTENT),
          failure -> channel.close());
      return;
    }
    endResponse(
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                status,
                headRequest ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.document),
                response.headers,
                EmptyHttpHeaders.INSTANCE))
        .addListener(write -> response.bufferRelease.run());
  }

  private CompletableFuture<Void> sendContent(ByteBuffer bytes, BooleanSupplier isMemoryLow) {
    ChannelFuture written =
        channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)));
    if (written.isSuccess()) {
      return CompletableFuture.completedFuture(null);
    }
    var idleCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> {
                  if (isMemoryLow.getAsBoolean()) {
                    channel.close();
                  }
                },
                IDLE_DOWNLOAD_TIMEOUT_SECONDS,
                IDLE_DOWNLOAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    var sent = new CompletableFuture<Void>();
    written.addListener(
        write -> {
          idleCheck.cancel(false);
          if (write.isSuccess()) {
            sent.complete(null);
          } else {
            sent.completeExceptionally(write.cause());
          }
        });
    return sent;
  }

  @CanIgnoreReturnValue
  private ChannelFuture endResponse(LastHttpContent end) {
    return channel
        .writeAndFlush(end)
        .addListener(
            keepAlive ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && exchange != null && !busy) {
      closeWithError(
          new S3Exception(S3Exception.Code.REQUEST_TIMEOUT, "The body was idle for too long"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    requestEnd.complete(null);
    reject(new S3Exception(S3Exception.Code.NO_RESPONSE, "The connection is closed"));
    inbound.forEach(ReferenceCountUtil::release);
    inbound.clear();
  }
}
