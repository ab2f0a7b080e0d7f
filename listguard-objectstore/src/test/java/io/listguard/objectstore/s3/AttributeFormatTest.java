package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.base.Splitter;
import com.google.common.xml.XmlEscapers;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class AttributeFormatTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "a",
          " ",
          "=?UTF-8?B?",
          "=?UTF-8?Q?",
          "YQ==",
          "w6k=",
          "?=",
          "=",
          "&",
          "+",
          "%",
          "<",
          "\"",
          "\u00c3\u00a9",
          "\u00ff");

  private final Random random = new Random(1);

  private String generateText() {
    return random
        .ints(1 + random.nextInt(4), 0, FRAGMENTS.size())
        .mapToObj(FRAGMENTS::get)
        .collect(Collectors.joining());
  }

  private static ObjectHead parseHead(Map<String, String> attributes) {
    HttpHeaders response =
        new DefaultHttpHeaders()
            .set("content-length", 1)
            .set("etag", "\"e\"")
            .set("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT");
    attributes.forEach(response::set);
    return AttributeFormat.parseHead("key", response);
  }

  private static XmlElement parseXml(String document) {
    return XmlElement.parseDocument(document.getBytes(UTF_8));
  }

  @Test
  void storedHeadersAreWrittenBackByteForByte() {
    for (int i = 0; i < 20_000; i++) {
      Map<String, String> stored = new HashMap<>();
      for (String name : List.of("content-type", "x-amz-meta-name", "content-disposition")) {
        String value = generateText().strip();
        stored.put(name, value.isEmpty() ? "a" : value);
      }
      ObjectHead head = parseHead(stored);

      assertThat(AttributeFormat.toHeaders(head.metadata().withHeaders(head.verbatimHeaders())))
          .isEqualTo(stored);
    }
  }

  @Test
  void writtenTextIsReadBackUnchanged() {
    for (int i = 0; i < 5000; i++) {
      var metadata =
          new ObjectMetadata(generateText(), Map.of("name", generateText() + "\n\u4e2d"));

      assertThat(parseHead(AttributeFormat.toHeaders(metadata)).metadata()).isEqualTo(metadata);
    }
  }

  @Test
  void headerThatIsNoAttributeIsNotSent() {
    var metadata =
        new ObjectMetadata(
            "",
            Map.of(),
            Map.of("x-amz-copy-source", "bucket/other", "host", "other", "expires", "0"));

    assertThat(AttributeFormat.toHeaders(metadata)).isEqualTo(Map.of("expires", "0"));
  }

  @Test
  void tagsStayTextInTheQuery() {
    for (int i = 0; i < 500; i++) {
      Map<String, String> tags =
          Map.of("1" + generateText(), generateText(), "2" + generateText(), "");
      var document = new StringBuilder("<Tagging><TagSet>");
      tags.forEach(
          (key, value) ->
              document.append(
                  "<Tag><Key>%s</Key><Value>%s</Value></Tag>"
                      .formatted(
                          XmlEscapers.xmlContentEscaper().escape(key),
                          XmlEscapers.xmlContentEscaper().escape(value))));

      Map<String, String> decoded = new HashMap<>();
      Splitter.on('&')
          .withKeyValueSeparator('=')
          .split(AttributeFormat.parseTags(parseXml(document + "</TagSet></Tagging>")))
          .forEach(
              (key, value) ->
                  decoded.put(URLDecoder.decode(key, UTF_8), URLDecoder.decode(value, UTF_8)));

      assertThat(decoded).isEqualTo(tags);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AttributeFormat.parseTags(parseXml("<Other/>")));
  }

  @Test
  void onlyAnAclWithAnotherGranteeIsReturned() {
    String policy =
        "<AccessControlPolicy><Owner><ID>o</ID></Owner><AccessControlList>%s</AccessControlList></AccessControlPolicy>";
    String grant = "<Grant><Grantee>%s</Grantee><Permission>%s</Permission></Grant>";
    String owner = grant.formatted("<ID>o</ID>", "FULL_CONTROL");
    String readers =
        grant.formatted("<URI>group</URI>", "READ_ACP") + grant.formatted("<ID>r</ID>", "READ_ACP");

    assertThat(AttributeFormat.parseGrants(parseXml(policy.formatted(owner)))).isEmpty();
    assertThat(
            AttributeFormat.parseGrants(
                parseXml(policy.formatted(grant.formatted("", "FULL_CONTROL")))))
        .isEmpty();
    assertThat(AttributeFormat.parseGrants(parseXml(policy.formatted(owner + readers))))
        .isEqualTo(
            Map.of(
                "x-amz-grant-full-control",
                "id=\"o\"",
                "x-amz-grant-read-acp",
                "id=\"r\", uri=\"group\""));
  }
}
