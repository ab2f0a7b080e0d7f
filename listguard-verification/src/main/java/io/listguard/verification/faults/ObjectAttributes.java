package io.listguard.verification.faults;

import static io.listguard.verification.faults.Scenarios.getRandom;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.listguard.objectstore.s3.XmlElement;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The attributes that a store keeps, as the headers of a PUT. */
record ObjectAttributes(Map<String, String> supportedHeaders) {
  private static final String TAGGING = "x-amz-tagging";
  private static final String ENCRYPTION = "x-amz-server-side-encryption";
  private static final String STORAGE_CLASS = "x-amz-storage-class";

  /** Each {@code *} stands for a value that differs between objects. */
  private static final ImmutableMap<String, String> HEADERS =
      ImmutableMap.<String, String>builder()
          .put("cache-control", "max-age=*")
          .put("content-disposition", "attachment; filename=\"*.csv\"")
          .put("content-encoding", "gzip")
          .put("content-language", "de")
          .put("content-type", "text/x-*")
          .put("x-amz-meta-producer", "job *")
          .put(ENCRYPTION, "AES256")
          .put(STORAGE_CLASS, "STANDARD_IA")
          .put(TAGGING, "job=*")
          .buildOrThrow();

  /**
   * Writes one object under {@code directory} per attribute, and keeps those that it reads back.
   */
  static ObjectAttributes probeStore(S3HttpClient store, String directory) throws IOException {
    Map<String, String> supported = new TreeMap<>();
    for (Map.Entry<String, String> header : HEADERS.entrySet()) {
      String path = directory + "/" + header.getKey();
      Map<String, String> attributes = Map.of(header.getKey(), header.getValue().replace('*', '1'));
      if (store.sendRequest("PUT", path, Map.of(), attributes, new byte[1]).statusCode() == 200
          && readAttributes(store, path, attributes).equals(attributes)) {
        supported.put(header.getKey(), header.getValue());
      }
    }
    return new ObjectAttributes(supported);
  }

  /** Returns a random subset of the supported attributes. */
  Map<String, String> generateAttributes() {
    String value = String.valueOf(getRandom().nextInt(1_000_000));
    return supportedHeaders.entrySet().stream()
        .filter(unused -> getRandom().nextBoolean())
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().replace("*", value)));
  }

  /** Returns the attributes that S3's CopyObject takes from its request, not from its source. */
  static Map<String, String> selectCopyHeaders(Map<String, String> attributes) {
    return Maps.filterKeys(attributes, Set.of(ENCRYPTION, STORAGE_CLASS)::contains);
  }

  /** Returns the object's values of the attributes in {@code expected}, empty for a missing one. */
  static Map<String, String> readAttributes(
      S3HttpClient endpoint, String path, Map<String, String> expected) throws IOException {
    HttpResponse<byte[]> head = endpoint.sendRequest("HEAD", path, Map.of());
    Map<String, String> actual =
        new TreeMap<>(
            Maps.toMap(expected.keySet(), name -> head.headers().firstValue(name).orElse("")));
    if (expected.containsKey(TAGGING)) {
      actual.put(TAGGING, readTags(endpoint, path));
    }
    return actual;
  }

  private static String readTags(S3HttpClient endpoint, String path) throws IOException {
    HttpResponse<byte[]> response = endpoint.sendRequest("GET", path, Map.of("tagging", ""));
    return response.statusCode() != 200
        ? ""
        : XmlElement.parseDocument(response.body())
            .getChildren("TagSet")
            .flatMap(tags -> tags.getChildren("Tag"))
            .map(tag -> tag.getText("Key") + "=" + tag.getText("Value"))
            .collect(Collectors.joining("&"));
  }
}
