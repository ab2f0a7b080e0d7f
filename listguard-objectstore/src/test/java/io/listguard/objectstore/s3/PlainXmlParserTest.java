package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PlainXmlParserTest {
  private static final String DOCUMENT =
      """
      <?xml version="1.0" encoding="UTF-8"?>
      <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Prefix/><Contents>\
      <Key>a/b%20&amp;&lt;&gt;]]</Key><ETag>&quot;0a&#34;</ETag></Contents>
       <IsTruncated>false</IsTruncated></ListBucketResult>""";

  private static final List<String> FRAGMENTS =
      List.of(
          "",
          "<",
          ">",
          "/",
          "&",
          ";",
          " ",
          "\r",
          "\n",
          "\t",
          "\0",
          "\u007f",
          "é",
          "]]>",
          "\"",
          "a",
          "1",
          ":",
          "<a>",
          "</a>",
          "<a/>",
          "<a></a>",
          "&amp;",
          "&#34;",
          "<!---->",
          "<![CDATA[<]]>");

  @Test
  void parsesTheUsualResponse() {
    byte[] bytes = DOCUMENT.getBytes(UTF_8);

    assertThat(PlainXmlParser.tryParse(bytes, 0)).isEqualTo(XmlElement.parseWithJdk(bytes, 0));
  }

  @Test
  void hasTheDepthLimitOfTheJdkParser() {
    byte[] deepest = nestElements(XmlElement.MAX_DEPTH);

    assertThat(PlainXmlParser.tryParse(deepest, 0)).isEqualTo(XmlElement.parseWithJdk(deepest, 0));
    assertThat(PlainXmlParser.tryParse(nestElements(XmlElement.MAX_DEPTH + 1), 0)).isNull();
  }

  private static byte[] nestElements(int depth) {
    return ("<a>".repeat(depth) + "</a>".repeat(depth)).getBytes(UTF_8);
  }

  @Property(seed = "1", tries = 200)
  void agreesWithTheJdkParserOrDeclines(@ForAll long seed) {
    var random = new Random(seed);
    for (int trial = 0; trial < 100; trial++) {
      var text = new StringBuilder(DOCUMENT);
      for (int editCount = random.nextInt(1, 3); editCount > 0; editCount--) {
        int start = random.nextInt(text.length());
        text.replace(
            start, start + random.nextInt(3), FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
      }
      int length = trial % 10 == 0 ? random.nextInt(text.length()) : text.length();
      byte[] bytes = text.substring(0, length).getBytes(UTF_8);

      XmlElement parsed = PlainXmlParser.tryParse(bytes, 0);
      if (parsed != null) {
        assertThat(parsed).as("%s", text).isEqualTo(XmlElement.parseWithJdk(bytes, 0));
      }
    }
  }
}
