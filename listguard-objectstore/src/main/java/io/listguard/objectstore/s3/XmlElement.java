package io.listguard.objectstore.s3;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** An element of a response. Malformed or incomplete XML raises IllegalArgumentException. */
public record XmlElement(String name, String text, List<XmlElement> children) {
  static final int MAX_DEPTH = 16;

  public static XmlElement parseDocument(byte[] document) {
    // S3 pads a slow response with white space, which may precede the XML declaration.
    int start = 0;
    while (start < document.length && Character.isWhitespace(document[start])) {
      start++;
    }
    XmlElement root = PlainXmlParser.tryParse(document, start);
    return root != null ? root : parseWithJdk(document, start);
  }

  static XmlElement parseWithJdk(byte[] document, int start) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty("jdk.xml.maxElementDepth", MAX_DEPTH);
    try {
      XMLStreamReader reader =
          factory.createXMLStreamReader(new ByteArrayInputStream(document, start, document.length));
      reader.nextTag();
      return readElement(reader);
    } catch (XMLStreamException e) {
      throw new IllegalArgumentException("malformed XML", e);
    }
  }

  private static XmlElement readElement(XMLStreamReader reader) throws XMLStreamException {
    var text = new StringBuilder();
    List<XmlElement> children = new ArrayList<>();
    while (reader.next() != XMLStreamReader.END_ELEMENT) {
      if (reader.isStartElement()) {
        children.add(readElement(reader));
      } else if (reader.isCharacters()) {
        text.append(reader.getText());
      }
    }
    return new XmlElement(reader.getLocalName(), text.toString(), children);
  }

  public Stream<XmlElement> getChildren(String childName) {
    return children.stream().filter(child -> child.name.equals(childName));
  }

  public @Nullable String findText(String childName) {
    for (XmlElement child : children) {
      if (child.name.equals(childName)) {
        return child.text;
      }
    }
    return null;
  }

  public String getText(String childName) {
    String found = findText(childName);
    if (found == null) {
      throw new IllegalArgumentException(name + " has no " + childName);
    }
    return found;
  }
}
