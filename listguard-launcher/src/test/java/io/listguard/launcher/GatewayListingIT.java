package io.listguard.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Compares the gateway's listings, page by page, with a model of S3. */
class GatewayListingIT {
  private static final Comparator<String> BYTE_ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);
  private static final List<String> FRAGMENTS =
      List.of("a", "a", "b", "-", "0", " +", "%", "é", "\uffee", Character.toString(0x10ffff));

  private enum Paging {
    TOKEN,
    NEXT_MARKER,
    LAST_KEY
  }

  private record Query(
      Paging paging, String prefix, String delimiter, String start, int maxKeys, boolean encoded) {}

  private record Page(List<String> items, @Nullable String next) {}

  private static GatewayFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = GatewayFixture.start(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  private static void putObject(S3Client s3, String key) {
    s3.putObject(put -> put.bucket(fixture.bucket()).key(key), RequestBody.empty());
  }

  private static List<String> mergeItems(List<S3Object> objects, List<CommonPrefix> prefixes) {
    return Stream.concat(
            objects.stream().map(S3Object::key), prefixes.stream().map(CommonPrefix::prefix))
        .sorted(BYTE_ORDER)
        .toList();
  }

  private static Page readPage(Query query, @Nullable String position) {
    String encoding = query.encoded() ? "url" : null;
    if (query.paging() == Paging.TOKEN) {
      var page =
          fixture
              .gateway()
              .listObjectsV2(
                  list ->
                      list.bucket(fixture.bucket())
                          .prefix(query.prefix())
                          .delimiter(query.delimiter())
                          .startAfter(query.start())
                          .maxKeys(query.maxKeys())
                          .encodingType(encoding)
                          .continuationToken(position));
      return new Page(
          mergeItems(page.contents(), page.commonPrefixes()), page.nextContinuationToken());
    }
    var page =
        fixture
            .gateway()
            .listObjects(
                list ->
                    list.bucket(fixture.bucket())
                        .prefix(query.prefix())
                        .delimiter(query.delimiter())
                        .marker(position == null ? query.start() : position)
                        .maxKeys(query.maxKeys())
                        .encodingType(encoding));
    List<String> items = mergeItems(page.contents(), page.commonPrefixes());
    boolean byLastKey = page.isTruncated() && query.paging() == Paging.LAST_KEY;
    return new Page(items, byLastKey ? items.get(items.size() - 1) : page.nextMarker());
  }

  private static List<List<String>> readPages(Query query, Runnable afterFirstPage) {
    Page page = readPage(query, null);
    List<List<String>> pages = new ArrayList<>(List.of(page.items()));
    afterFirstPage.run();
    while (page.next() != null) {
      assertThat(pages).as("%s", query).hasSizeLessThan(200);
      page = readPage(query, page.next());
      pages.add(page.items());
    }
    return pages;
  }

  private static List<List<String>> computePages(SortedSet<String> keys, Query query) {
    SortedSet<String> items = new TreeSet<>(BYTE_ORDER);
    for (String key : keys) {
      if (key.startsWith(query.prefix()) && BYTE_ORDER.compare(key, query.start()) > 0) {
        int index = key.indexOf(query.delimiter(), query.prefix().length());
        boolean grouped = !query.delimiter().isEmpty() && index >= 0;
        items.add(grouped ? key.substring(0, index + query.delimiter().length()) : key);
      }
    }
    if (query.paging() != Paging.TOKEN) {
      items.remove(query.start());
    }
    return items.isEmpty()
        ? List.of(List.of())
        : Lists.partition(List.copyOf(items), query.maxKeys());
  }

  private static <T> T pickElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String createKey(Random random) {
    return IntStream.rangeClosed(0, random.nextInt(3))
        .mapToObj(
            unused ->
                pickElement(random, FRAGMENTS)
                    + (random.nextInt(3) == 0 ? pickElement(random, FRAGMENTS) : ""))
        .collect(Collectors.joining("/"));
  }

  private static String truncateKey(Random random, String key, int minLength) {
    int count = key.codePointCount(minLength, key.length());
    return key.substring(0, key.offsetByCodePoints(minLength, random.nextInt(count + 1)));
  }

  /**
   * {@code directPercent} of the keys are written to the store, so their directories are merged.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100})
  void pagesEqualThoseOfTheModel(int directPercent) {
    var random = new Random(directPercent);
    String root = "model" + directPercent + "/";
    SortedSet<String> keys = new TreeSet<>(BYTE_ORDER);
    while (keys.size() < 40) {
      String key = root + createKey(random);
      if (keys.stream()
          .noneMatch(other -> other.startsWith(key + "/") || key.startsWith(other + "/"))) {
        keys.add(key);
      }
    }
    // Markers of directories with children, of empty ones, and of the listed one.
    keys.add(root);
    for (String key : List.copyOf(keys)) {
      String parent = key.substring(0, key.lastIndexOf('/') + 1);
      if (random.nextInt(3) == 0) {
        keys.add(parent + pickElement(random, List.of("", "", "e/", "e-/e/")));
      }
    }
    // A directory that the gateway creates does not show the store's objects.
    var byWriter =
        keys.stream()
            .collect(Collectors.partitioningBy(key -> random.nextInt(100) < directPercent));
    byWriter.get(true).forEach(key -> putObject(fixture.store(), key));
    byWriter.get(false).forEach(key -> putObject(fixture.gateway(), key));
    for (int i = 0; i < Integer.getInteger("listing.queryCount", 60); i++) {
      String key = pickElement(random, List.copyOf(keys));
      var query =
          new Query(
              pickElement(random, List.of(Paging.values())),
              random.nextBoolean() ? root : truncateKey(random, key, root.length()),
              pickElement(random, List.of("", "/", "/", "/", "-", "a", "a/", "é")),
              pickElement(
                  random,
                  List.of(
                      "",
                      "z",
                      key,
                      root + createKey(random),
                      truncateKey(random, key, 0),
                      truncateKey(random, key, root.length()))),
              pickElement(random, List.of(1, 2, 3, 7, 20, 1000)),
              random.nextBoolean());
      assertThat(readPages(query, () -> {}))
          .as("%s of %s", query, keys)
          .isEqualTo(computePages(keys, query));
    }
  }

  @ParameterizedTest
  @CsvSource({"NEXT_MARKER,''", "NEXT_MARKER,/", "NEXT_MARKER,-", "TOKEN,''", "TOKEN,/", "TOKEN,-"})
  void renameBetweenPagesChangesNoPage(Paging paging, String delimiter) {
    String root = "renamed" + paging + delimiter.hashCode() + "/";
    SortedSet<String> keys = new TreeSet<>(BYTE_ORDER);
    Stream.of("a/1", "a/2-1", "a/2-2", "a/3", "b/1", "c/1").forEach(key -> keys.add(root + key));
    keys.forEach(key -> putObject(fixture.gateway(), key));
    var query = new Query(paging, root, delimiter, root + "a/1", 1, true);
    assertThat(readPages(query, () -> renameKey(root + "a/", root + "z/")))
        .isEqualTo(computePages(keys, query));
  }

  @Test
  void fileThatLeavesThePrefixAndReturnsAfterLaterPagesIsNotListedTwice() {
    Stream.of("a", "b", "c", "d", "e", "f")
        .forEach(name -> putObject(fixture.gateway(), "returned/in/" + name));
    var byKey = new Query(Paging.LAST_KEY, "returned/in/", "", "", 1, true);
    var byMarker = new Query(Paging.NEXT_MARKER, "returned/in/", "", "", 1, true);
    Page first = readPage(new Query(Paging.LAST_KEY, "returned/in/", "", "", 2, true), null);
    renameKey("returned/in/a", "returned/out");
    Page second = readPage(byMarker, first.next());
    assertThat(second.next())
        .as("a token that earlier gateways can parse")
        .matches(".*//snapshot-[\\w-]+\\.[\\w-]*");
    Page third = readPage(byKey, second.next());
    Page fourth = readPage(byKey, third.next());
    renameKey("returned/out", "returned/in/z");

    assertThatThrownBy(() -> readPage(byKey, fourth.next()))
        .hasMessageContaining("Keys were renamed across");
  }

  private static void renameKey(String source, String destination) {
    fixture
        .gateway()
        .renameObject(
            rename -> rename.bucket(fixture.bucket()).renameSource(source).key(destination));
  }

  @Test
  void nextMarkerIsAPlainKeyForAnotherQuery() {
    Stream.of("a", "a-1", "b").forEach(name -> putObject(fixture.gateway(), "plain/" + name));
    String marker = readPage(new Query(Paging.NEXT_MARKER, "plain/", "", "", 1, true), null).next();
    for (Paging paging : List.of(Paging.TOKEN, Paging.NEXT_MARKER)) {
      assertThat(readPage(new Query(paging, "plain/a", "/", marker, 9, true), null).items())
          .containsExactly("plain/a-1");
    }
  }

  @Test
  void prefixThatIsNoPathMatchesNothing() {
    for (String prefix : List.of("a\0", "a".repeat(2000), "/", "a//", ".listguard/", "../")) {
      assertThat(readPages(new Query(Paging.TOKEN, prefix, "/", "", 9, true), () -> {}))
          .containsExactly(List.of());
    }
  }
}
