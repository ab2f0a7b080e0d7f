package io.listguard.s3api;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Writes a response document. Text is always escaped. */
final class XmlBuilder {
  private final StringBuilder text =
      new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
  private final Deque<String> openElements = new ArrayDeque<>();

  XmlBuilder(String rootName) {
    open(rootName);
  }

  @CanIgnoreReturnValue
  XmlBuilder open(String name) {
    openElements.push(name);
    text.append('<').append(name).append('>');
    return this;
  }

  @CanIgnoreReturnValue
  XmlBuilder close() {
    text.append("</").append(openElements.pop()).append('>');
    return this;
  }

  /** Adds an element unless {@code value} is null. */
  @CanIgnoreReturnValue
  XmlBuilder add(String name, @Nullable Object value) {
    if (value != null) {
      open(name);
      // Unlike the content escaper, this one protects CR from line-end normalization.
      text.append(XmlEscapers.xmlAttributeEscaper().escape(value.toString()));
      close();
    }
    return this;
  }

  S3Response toResponse(int status) {
    close();
    var response = new S3Response(status, text.toString().getBytes(StandardCharsets.UTF_8));
    response.headers.set("content-type", "application/xml");
    return response;
  }
}
