package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses the ASCII subset of XML in which stores answer. Creating one of the JDK's parsers costs
 * more than the rest of a copy request (journal/232-store-and-client-cost.md).
 *
 * <p>Invariant: the result is either null or what the JDK's parser returns.
 */
final class PlainXmlParser {
  private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>";
  private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
  private static final int MAX_NAME_LENGTH = 64;
  private static final Map<String, Character> REFERENCES =
      Map.of("&quot;", '"', "&#34;", '"', "&amp;", '&', "&lt;", '<', "&gt;", '>');

  private final String document;
  private int position;

  private PlainXmlParser(String document) {
    this.document = document;
  }

  /** Returns null for a document that is malformed or outside the subset. */
  static @Nullable XmlElement tryParse(byte[] bytes, int start) {
    var parser = new PlainXmlParser(new String(bytes, start, bytes.length - start, ISO_8859_1));
    if (parser.skipText(DECLARATION)) {
      parser.skipText("\n");
    }
    return parser.readElement(1);
  }

  private @Nullable XmlElement readElement(int depth) {
    if (depth > XmlElement.MAX_DEPTH || !skipText("<")) {
      return null;
    }
    String name = readName();
    skipText(NAMESPACE);
    if (name.isEmpty()) {
      return null;
    }
    if (skipText("/>")) {
      return new XmlElement(name, "", List.of());
    }
    return skipText(">") ? readContent(name, depth) : null;
  }

  private @Nullable XmlElement readContent(String name, int depth) {
    var text = new StringBuilder();
    List<XmlElement> children = new ArrayList<>();
    while (true) {
      int start = position;
      while (position < document.length() && isLiteral(document.charAt(position))) {
        position++;
      }
      text.append(document, start, position);
      if (skipText("</")) {
        return skipText(name) && skipText(">")
            ? new XmlElement(name, text.toString(), children)
            : null;
      }
      if (!readReference(text)) {
        XmlElement child = readElement(depth + 1);
        if (child == null) {
          return null;
        }
        children.add(child);
      }
    }
  }

  private boolean readReference(StringBuilder text) {
    if (document.startsWith("&", position)) {
      for (Map.Entry<String, Character> reference : REFERENCES.entrySet()) {
        if (skipText(reference.getKey())) {
          text.append(reference.getValue());
          return true;
        }
      }
    }
    return false;
  }

  private String readName() {
    int start = position;
    int maxEnd = Math.min(document.length(), start + MAX_NAME_LENGTH);
    while (position < maxEnd && isLetter(document.charAt(position))) {
      position++;
    }
    return document.substring(start, position);
  }

  private static boolean isLetter(char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }

  /** Excludes {@code >}, which must not follow two brackets. */
  private static boolean isLiteral(char character) {
    return character >= ' '
        ? character <= '~' && character != '<' && character != '>' && character != '&'
        : character == '\n';
  }

  private boolean skipText(String expected) {
    boolean matches = document.startsWith(expected, position);
    position += matches ? expected.length() : 0;
    return matches;
  }
}
