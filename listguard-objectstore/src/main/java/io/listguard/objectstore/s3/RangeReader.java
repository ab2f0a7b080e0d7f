package io.listguard.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes the bytes of a successful ranged GET to a sink, without buffering them. */
class RangeReader<T> extends ResponseReader<T> {
  private final long offset;
  private final Consumer<ByteBuf> sink;

  RangeReader(S3Request request, long offset, Consumer<ByteBuf> sink, Supplier<T> finisher) {
    super(request, (headers, body) -> finisher.get());
    this.offset = offset;
    this.sink = sink;
  }

  @Override
  public void onHeaders(HttpResponse response, Channel socket) {
    super.onHeaders(response, socket);
    String range = response.headers().get(HttpHeaderNames.CONTENT_RANGE, "bytes 0-");
    checkArgument(
        !isSuccess() || range.startsWith("bytes " + offset + "-"),
        "expected offset %s, got %s",
        offset,
        range);
  }

  @Override
  public final void onContent(ByteBuf content) {
    if (isSuccess()) {
      sink.accept(content);
    } else {
      super.onContent(content);
    }
  }
}
