package io.listguard.s3api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps the connection of a long request active, as S3 does: with the status 200, an XML
 * declaration, and white space until the result or error follows. Used on the event loop alone.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class EarlyResponse {
  /** The C++ SDK, which pyarrow uses, ends a request after 3 s below one byte per second. */
  private static final long DELAY_MILLIS = 2000;

  private static final long INTERVAL_MILLIS = 500;
  private static final String PADDING = " ".repeat(8);

  private final Channel channel;
  private final Supplier<HttpHeaders> headers;
  private final Future<?> timer;
  private boolean started;

  EarlyResponse(Channel channel, Supplier<HttpHeaders> headers) {
    this.channel = channel;
    this.headers = headers;
    timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::sendPadding, DELAY_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void sendPadding() {
    String text = PADDING;
    if (!started) {
      started = true;
      text = XmlBuilder.DECLARATION + PADDING;
      channel.write(
          new DefaultHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.OK,
              headers
                  .get()
                  .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_XML)
                  .set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED)));
    }
    channel.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(text, UTF_8)));
  }

  /** Sends no further white space, and returns whether the status has been sent. */
  boolean stopPadding() {
    timer.cancel(false);
    return started;
  }

  /**
   * Returns the rest of the body, which is the document of {@code response} after its declaration.
   */
  static LastHttpContent toLastContent(S3Response response) {
    int offset = XmlBuilder.DECLARATION.length();
    return new DefaultLastHttpContent(
        Unpooled.wrappedBuffer(response.document, offset, response.document.length - offset));
  }
}
