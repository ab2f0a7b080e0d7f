package io.listguard.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.server.rpc.Rights;
import io.listguard.server.rpc.TokenSigner;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's read-only HTTP port, with one request per connection. Only {@code /live} and {@code
 * /ready} need no token.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends by closing the socket.
public final class HttpEndpoint extends SimpleChannelInboundHandler<HttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int READ_TIMEOUT_SECONDS = 30;

  private final TokenSigner signer;
  private final TokenRegistry tokens;
  private final StatusCollector status;
  private final PrometheusMeterRegistry metrics;

  public HttpEndpoint(
      TokenSigner signer,
      TokenRegistry tokens,
      StatusCollector status,
      PrometheusMeterRegistry metrics) {
    this.signer = signer;
    this.tokens = tokens;
    this.status = status;
    this.metrics = metrics;
  }

  public void initializeSocket(Channel socket) {
    socket
        .pipeline()
        .addLast(new ReadTimeoutHandler(READ_TIMEOUT_SECONDS), new HttpServerCodec(), this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    context.channel().config().setAutoRead(false);
    Futures.call(() -> routeRequest(request))
        .exceptionally(HttpEndpoint::createErrorResponse)
        .thenAccept(reply -> context.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE));
  }

  private CompletableFuture<FullHttpResponse> routeRequest(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return completedFuture(createText(HttpResponseStatus.BAD_REQUEST, "Malformed request"));
    }
    return switch (new QueryStringDecoder(request.uri()).rawPath()) {
      case "/live" -> completedFuture(createText(HttpResponseStatus.OK, "live"));
      case "/ready" ->
          status
              .findUnavailableReason()
              .thenApply(
                  reason ->
                      reason.isEmpty()
                          ? createText(HttpResponseStatus.OK, "ready")
                          : createText(HttpResponseStatus.SERVICE_UNAVAILABLE, "not ready"));
      case "/metrics" ->
          authorizeRequest(request)
              .thenApply(
                  unused ->
                      createResponse(
                          HttpResponseStatus.OK, "text/plain; version=0.0.4", metrics.scrape()));
      case "/" ->
          authorizeRequest(request)
              .thenCompose(unused -> status.getClusterStatus(/* includeSurvey= */ true))
              .thenApply(StatusPage::renderPage)
              .thenApply(page -> createResponse(HttpResponseStatus.OK, "text/html", page));
      default -> completedFuture(createText(HttpResponseStatus.NOT_FOUND, "No such page"));
    };
  }

  private CompletableFuture<Void> authorizeRequest(HttpRequest request) {
    Principal principal =
        signer.verifyToken(extractToken(request.headers().get(HttpHeaderNames.AUTHORIZATION, "")));
    return tokens
        .verifyToken(principal)
        .thenRun(() -> Rights.checkRequest(principal, StatusCollector.NODE_STATUS_REQUEST));
  }

  /** Accepts a bearer token, or for browsers the token as the password of any user. */
  private static String extractToken(String authorization) {
    String credentials = authorization.substring(authorization.indexOf(' ') + 1).strip();
    if (Ascii.toLowerCase(authorization).startsWith("basic ")
        && BaseEncoding.base64().canDecode(credentials)) {
      String userAndPassword = new String(BaseEncoding.base64().decode(credentials), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    }
    return credentials;
  }

  private static FullHttpResponse createErrorResponse(Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof RequestException refusal)) {
      LOG.error("An HTTP request failed", failure);
      return createText(HttpResponseStatus.INTERNAL_SERVER_ERROR, "See the node's log");
    }
    String message = refusal.getFailure().getMessage();
    if (refusal.getCode() == ErrorCode.PERMISSION_DENIED) {
      return createText(HttpResponseStatus.FORBIDDEN, message);
    }
    if (refusal.getCode() != ErrorCode.UNAUTHENTICATED) {
      return createText(HttpResponseStatus.SERVICE_UNAVAILABLE, message);
    }

    FullHttpResponse response = createText(HttpResponseStatus.UNAUTHORIZED, message);
    response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"ListGuard\"");
    return response;
  }

  private static FullHttpResponse createText(HttpResponseStatus code, String line) {
    return createResponse(code, "text/plain", line + "\n");
  }

  private static FullHttpResponse createResponse(
      HttpResponseStatus code, String mediaType, String body) {
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, code, Unpooled.copiedBuffer(body, UTF_8));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, mediaType + "; charset=utf-8")
        .set(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.CONNECTION, "close")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            "default-src 'none'; style-src 'unsafe-inline'");
    return response;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
