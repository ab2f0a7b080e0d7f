import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.client.*;
import io.listguard.client.listing.*;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.OverlayRequest;
import java.net.*;
import java.net.http.*;
import java.nio.file.*;
import java.security.MessageDigest;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;
import java.util.regex.*;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Usage: TreeLoad STOP_FILE WRITER_COUNT LAG_SECONDS
 *
 * <p>Each round writes a tree to the store directly, and then changes it through ListGuard, one step at a time. Paged listings
 * start before and during the steps, and continue on any node after later steps. Each must equal a state from during its first
 * page. A state maps a key to its length, which determines the bytes. A directory's key ends in a slash.
 * PLANT_ERROR=1 omits some deletes, which the checks must report. SHORT_LISTINGS=1 ends the run soon after its last step.
 */
public final class TreeLoad {
  static final String[] NAMES = {"a", "a-", "a.", "a0", "a_", "ab", "b", "é", "\uFFEE", "\uD83D\uDE00", "_x", "day=1", "day=10", "day=1-2", "q r", ".a", ".b"};
  static final Set<String> TRANSIENT_CODES = Set.of("UNAVAILABLE", "OVERLOADED", "STORE_UNAVAILABLE", "SNAPSHOT_EXPIRED", "CONCURRENT_CHANGE", "LEASE_EXPIRED");
  static final Comparator<String> KEY_ORDER = (left, right) -> {
    int length = Math.min(left.length(), right.length());
    for (int index = 0; index < length; index++) if (left.charAt(index) != right.charAt(index)) return left.codePointAt(index) - right.codePointAt(index);
    return left.length() - right.length();
  };
  static final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
  static final List<ListGuardClient> clients = new ArrayList<>();
  static final List<Round> rounds = new CopyOnWriteArrayList<>();
  static final ExecutorService threads = Executors.newCachedThreadPool();
  static final Queue<Future<?>> slowListings = new ConcurrentLinkedQueue<>();
  static final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final Map<String, String> ENVIRONMENT = System.getenv();
  static final int STEP_COUNT = Integer.parseInt(ENVIRONMENT.getOrDefault("STEP_COUNT", "14"));
  static final boolean SHORT_LISTINGS = ENVIRONMENT.containsKey("SHORT_LISTINGS");
  static ListGuardClient writer;
  static volatile boolean stopped;

  interface Call { void run() throws Exception; }
  record Change(String description, Consumer<TreeMap<String, Long>> effect, Call call) {}
  record Page(Map<String, Long> entries, String token) {}
  interface PageReader { Page readPage(String token) throws Exception; }

  static int drawInt(int bound) { return ThreadLocalRandom.current().nextInt(bound); }
  static <T> T pickElement(List<T> list) { return list.get(drawInt(list.size())); }
  static void countEvent(String name) { counts.computeIfAbsent(name, unused -> new LongAdder()).increment(); }
  static byte[] createContent(long length) { return String.valueOf((char) ('a' + length % 26)).repeat((int) length).getBytes(UTF_8); }
  static void reportViolation(String text) { countEvent("violations"); System.out.println(Instant.now() + " VIOLATION " + text); }
  static String encodeText(String text) { return URLEncoder.encode(text, UTF_8).replace("+", "%20"); }
  static String hashBytes(byte[] bytes) throws Exception { return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)); }

  static HttpResponse<String> sendRequest(String endpointVariable, String method, String key, Map<String, String> query, byte[] body) throws Exception {
    URI endpoint = URI.create(ENVIRONMENT.get(endpointVariable));
    String path = "/" + ENVIRONMENT.get("LISTGUARD_BUCKET") + (key == null ? "" : "/" + encodeText(key).replace("%2F", "/"));
    String queryText = String.join("&", new TreeMap<>(query).entrySet().stream().map(entry -> entry.getKey() + "=" + encodeText(entry.getValue())).toList());
    String time = Instant.now().toString().replaceAll("[-:]|\\.\\d+", ""), scope = time.substring(0, 8) + "/" + ENVIRONMENT.get("AWS_REGION") + "/s3/aws4_request";
    String names = "host;x-amz-content-sha256;x-amz-date", bodyHash = hashBytes(body);
    String canonical = String.join("\n", method, path, queryText, "host:" + endpoint.getAuthority(), "x-amz-content-sha256:" + bodyHash, "x-amz-date:" + time, "", names, bodyHash);
    byte[] signature = ("AWS4" + ENVIRONMENT.get("AWS_SECRET_ACCESS_KEY")).getBytes(UTF_8);
    var texts = new ArrayList<>(List.of(scope.split("/")));
    texts.add("AWS4-HMAC-SHA256\n" + time + "\n" + scope + "\n" + hashBytes(canonical.getBytes(UTF_8)));
    for (String text : texts) { Mac mac = Mac.getInstance("HmacSHA256"); mac.init(new SecretKeySpec(signature, "HmacSHA256")); signature = mac.doFinal(text.getBytes(UTF_8)); }
    return http.send(HttpRequest.newBuilder(URI.create("http://" + endpoint.getAuthority() + path + (query.isEmpty() ? "" : "?" + queryText))).timeout(Duration.ofSeconds(40))
        .method(method, HttpRequest.BodyPublishers.ofByteArray(body)).header("x-amz-date", time).header("x-amz-content-sha256", bodyHash)
        .header("authorization", "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s".formatted(ENVIRONMENT.get("AWS_ACCESS_KEY_ID"), scope, names, HexFormat.of().formatHex(signature)))
        .build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Omits directory markers, which the model does not predict. */
  static Page listObjects(String endpointVariable, String prefix, int pageSize, String token) throws Exception {
    var query = new HashMap<>(Map.of("list-type", "2", "encoding-type", "url", "prefix", prefix, "max-keys", "" + pageSize));
    if (token != null) query.put("continuation-token", token);
    var response = sendRequest(endpointVariable, "GET", null, query, new byte[0]);
    if (response.statusCode() != 200) throw new java.io.IOException("HTTP " + response.statusCode());
    var entries = new LinkedHashMap<String, Long>();
    for (Matcher match = Pattern.compile("<Key>([^<]*)</Key>.*?<Size>(\\d+)</Size>").matcher(response.body()); match.find(); ) {
      String key = URLDecoder.decode(match.group(1), UTF_8).substring(prefix.length());
      if (!key.isEmpty() && !key.endsWith("/") && !key.endsWith("_$folder$")) entries.put(key, Long.parseLong(match.group(2)));
    }
    Matcher next = Pattern.compile("<NextContinuationToken>([^<]*)<").matcher(response.body());
    return new Page(entries, next.find() ? next.group(1) : null);
  }

  static SortedMap<String, Long> selectSubtree(TreeMap<String, Long> state, String key) {
    return key.isEmpty() ? state : state.subMap(key, key.endsWith("/") ? key.substring(0, key.length() - 1) + "0" : key + "\0");
  }

  static void moveSubtree(TreeMap<String, Long> state, String source, String destination) {
    var moved = new TreeMap<>(selectSubtree(state, source));
    selectSubtree(state, source).clear();
    moved.forEach((key, length) -> state.put(destination + key.substring(source.length()), length));
  }

  static final class Round {
    final String root;
    final List<TreeMap<String, Long>> states = new CopyOnWriteArrayList<>();
    final List<String> descriptions = new CopyOnWriteArrayList<>(List.of("seed"));
    final Set<Integer> nonAtomicVersions = ConcurrentHashMap.newKeySet();
    final List<String> removedKeys = new ArrayList<>();
    String emptiedDirectory;
    volatile int minVersion;
    volatile boolean retired, finished;

    Round(String root) { this.root = root; }
    TreeMap<String, Long> getState() { return states.get(states.size() - 1); }
    String toPath(String key) { return ("/" + root + key).replaceAll("/$", ""); }
    List<String> selectKeys(boolean directories) { return getState().keySet().stream().filter(key -> key.endsWith("/") == directories).toList(); }

    String pickDirectory() {
      var directories = selectKeys(true);
      if (directories.isEmpty()) return "";
      String key = pickElement(directories);
      while (drawInt(2) == 0 && key.indexOf('/') < key.length() - 1) key = key.substring(0, key.lastIndexOf('/', key.length() - 2) + 1);
      return key;
    }

    static String pickNewName(TreeMap<String, Long> state, String directory) {
      for (int attempt = 0; ; attempt++) {
        String key = directory + NAMES[drawInt(NAMES.length)] + (attempt > 1 ? drawInt(5000) : "");
        if (!state.containsKey(key) && !state.containsKey(key + "/")) return key;
      }
    }

    /** Half of the destinations are paths that the round has deleted or renamed away. */
    String pickDestination(String source) {
      for (int attempt = 0; ; attempt++) {
        String key = !removedKeys.isEmpty() && drawInt(2) == 0 ? pickElement(removedKeys).replaceAll("/$", "") : pickNewName(getState(), attempt > 5 ? "" : pickDirectory());
        String parent = key.substring(0, key.lastIndexOf('/') + 1);
        if (!(source.endsWith("/") && key.startsWith(source)) && (parent.isEmpty() || getState().containsKey(parent)) && !getState().containsKey(key) && !getState().containsKey(key + "/")) return key;
      }
    }

    void seedStore() throws Exception {
      var state = new TreeMap<String, Long>(KEY_ORDER);
      var objects = new HashMap<String, Long>();
      for (String table : List.of("t/", "u/")) addDirectory(state, objects, table, table.equals("t/") ? new int[][] {{40, 2}, {3, 20}, {4, 4, 3}, {120}}[drawInt(4)] : new int[] {3, 2}, 0);
      var keys = new ConcurrentLinkedQueue<>(objects.keySet());
      for (var task : threads.invokeAll(Collections.nCopies(4, (Callable<Void>) () -> {
        for (String key; (key = keys.poll()) != null; )
          if (sendRequest("LISTGUARD_STORE_ENDPOINT", "PUT", root + key, Map.of(), createContent(objects.get(key))).statusCode() != 200) throw new IllegalStateException("PUT " + key);
        return null;
      }))) task.get();
      states.add(state);
    }

    static void addDirectory(TreeMap<String, Long> state, Map<String, Long> objects, String directory, int[] fanOuts, int depth) {
      state.put(directory, -1L);
      int fileCount = drawInt(400) == 0 ? 1100 + drawInt(1200) : drawInt(5);
      if (drawInt(8) == 0 || fileCount == 0 && depth == fanOuts.length) objects.put(drawInt(3) == 0 ? directory.substring(0, directory.length() - 1) + "_$folder$" : directory, 0L);
      for (int index = 0; index < fileCount; index++) {
        String key = pickNewName(state, directory);
        state.put(key, 1L + drawInt(200));
        objects.put(key, state.get(key));
      }
      for (int index = 0; depth < fanOuts.length && index < fanOuts[depth]; index++) addDirectory(state, objects, pickNewName(state, directory) + "/", fanOuts, depth + 1);
    }

    Change createDelete(String key) {
      removedKeys.add(key);
      if (!key.endsWith("/") && drawInt(3) == 0)
        return new Change("delete-object " + key, state -> state.remove(key), () -> { try { writer.deleteObjectAsync(toPath(key)).get(); } catch (ExecutionException e) { throw (Exception) e.getCause(); } });
      return new Change("delete " + key, state -> selectSubtree(state, key).clear(),
          () -> { if (!ENVIRONMENT.containsKey("PLANT_ERROR") || drawInt(4) > 0) writer.delete(toPath(key), key.endsWith("/") ? DeleteMode.RECURSIVE : DeleteMode.FILE); });
    }

    Change createRename(String key, String name) {
      removedKeys.add(key);
      String destination = name + (key.endsWith("/") ? "/" : "");
      return new Change("rename " + key + " to " + destination, state -> moveSubtree(state, key, destination), () -> writer.rename(toPath(key), toPath(destination)));
    }

    Change createPut(String key) {
      long length = drawInt(300);
      return new Change("put " + key, state -> state.put(key, length), () -> writer.put(toPath(key), createContent(length), CreateOptions.OVERWRITE));
    }

    List<String> pickDisjointKeys(int count) {
      var keys = new ArrayList<String>();
      var all = List.copyOf(getState().keySet());
      for (int index = 0; index < count; index++) {
        String key = pickElement(all);
        if (key.indexOf('/') < key.length() - 1 && keys.stream().noneMatch(other -> other.startsWith(key) || key.startsWith(other))) keys.add(key);
      }
      return keys;
    }

    List<Change> pickChanges() {
      var files = selectKeys(false);
      String directory = pickDirectory(), suffix = "." + states.size() + "x";
      if (emptiedDirectory != null) {
        String target = emptiedDirectory, source = directory;
        emptiedDirectory = null;
        removedKeys.add(target);
        if (drawInt(2) == 0 || target.startsWith(source)) return List.of(new Change("rmdir " + target, state -> state.remove(target), () -> writer.delete(toPath(target), DeleteMode.EMPTY_DIRECTORY)));
        return List.of(new Change("replace " + target + " with " + source, state -> moveSubtree(state, source, target), () -> writer.rename(toPath(source), toPath(target), true)));
      }
      var children = selectSubtree(getState(), directory).keySet().stream().filter(key -> key.length() > directory.length() && key.lastIndexOf('/', key.length() - 2) < directory.length()).toList();
      if (drawInt(7) == 0 && !directory.isEmpty() && children.size() < 30) {
        emptiedDirectory = directory;
        return children.stream().map(key -> drawInt(2) == 0 ? createDelete(key) : createRename(key, "moved-" + UUID.randomUUID())).toList();
      }
      if (drawInt(14) == 0 && files.size() > 1) {
        String source = pickElement(files), target = pickElement(files);
        if (!source.equals(target)) return List.of(new Change("replace " + target + " with " + source, state -> moveSubtree(state, source, target), () -> writer.rename(toPath(source), toPath(target), true)));
      }
      int choice = drawInt(100);
      if (choice < 8 || files.size() < 5 || directory.isEmpty()) return List.of(createPut(pickDestination("")));
      String file = pickElement(files);
      if (choice < 12) return List.of(createPut(file));
      if (choice < 22) return List.of(createDelete(file));
      if (choice < 28) return List.of(createRename(file, pickDestination(file)));
      if (choice < 50) return List.of(createRename(directory, pickDestination(directory)));
      if (choice < 58) return List.of(createDelete(directory.equals("t/") && drawInt(3) > 0 ? file : directory));
      if (choice < 63) { String key = pickDestination("") + "/"; return List.of(new Change("mkdir " + key, state -> state.put(key, -1L), () -> writer.createDirectory(toPath(key)))); }
      if (choice < 73) return pickDisjointKeys(25).stream().map(key -> drawInt(2) == 0 ? createDelete(key) : createRename(key, key.replaceAll("/$", "") + suffix)).toList();
      if (choice < 81) {
        var batch = new Batch();
        var changes = new ArrayList<Change>();
        for (String key : pickDisjointKeys(20)) {
          boolean deletes = drawInt(2) == 0;
          if (deletes) batch.delete(toPath(key), key.endsWith("/") ? DeleteMode.RECURSIVE : DeleteMode.FILE); else batch.rename(toPath(key), toPath(key) + suffix, false);
          changes.add(deletes ? createDelete(key) : createRename(key, key.replaceAll("/$", "") + suffix));
        }
        return changes.isEmpty() ? List.of() : List.of(new Change("batch " + changes.stream().map(Change::description).toList(), state -> changes.forEach(change -> change.effect().accept(state)), () -> writer.apply(batch)));
      }
      String path = toPath(drawInt(2) == 0 ? "" : directory);
      if (choice < 92) return List.of(new Change("import " + path, state -> {}, () -> {
        try { writer.sendOverlay(OverlayRequest.newBuilder().setStartImport(path).setImportToken(ThreadLocalRandom.current().nextLong()).build(), Duration.ofSeconds(20)); } catch (ListGuardException e) { countEvent("failed import"); }
      }));
      return List.of(choice < 98 ? new Change("adopt " + path, state -> {}, () -> writer.adopt(path)) : new Change("release " + path, state -> {}, () -> writer.release(path)));
    }

    void applyChanges(List<Change> changes) throws Exception {
      var next = new TreeMap<>(getState());
      changes.forEach(change -> change.effect().accept(next));
      if (changes.size() > 1) nonAtomicVersions.add(states.size());
      descriptions.add(Instant.now() + " " + changes.stream().map(Change::description).toList());
      states.add(next);
      for (var task : threads.invokeAll(changes.stream().map(change -> (Callable<Void>) () -> { callWithRetries(change); return null; }).toList())) task.get();
      if (!retired) minVersion = states.size() - 1;
    }

    void callWithRetries(Change change) throws Exception {
      for (int attempt = 0; ; attempt++) {
        try {
          change.call().run();
          countEvent("applied " + change.description().split(" ")[0]);
          return;
        } catch (Exception failure) {
          if (failure instanceof NotAppliedException refusal) {
            countEvent("not applied " + refusal.getCode());
            if (TRANSIENT_CODES.contains(refusal.getCode().name()) && attempt < 20) { Thread.sleep(500); continue; }
            if (!change.description().matches("(adopt|release) .*")) reportViolation(root + " " + change.description() + " was refused: " + refusal);
            else return;
          } else System.out.println(root + " is retired after " + change.description() + ": " + failure);
          countEvent("retired rounds");
          retired = true;
          return;
        }
      }
    }

    /** The pages after the first wait up to {@code maxPauseMillis} each, until {@code slowSeconds} have passed. */
    void checkListing(int maxPauseMillis, int slowSeconds) throws Exception {
      String directory = drawInt(3) > 0 || slowSeconds > 60 ? "" : pickDirectory();
      boolean gateway = drawInt(4) == 0, recursive = gateway || drawInt(6) > 0;
      int pageSize = slowSeconds > 60 ? 5 : new int[] {0, 0, 1000, 1000, 200, 60, 25}[drawInt(7)];
      var keys = List.copyOf(selectSubtree(getState(), directory).keySet());
      String startAfter = gateway || keys.isEmpty() || drawInt(4) > 0 ? "" : pickElement(keys).substring(directory.length());
      String namePrefix = gateway || drawInt(8) > 0 ? "" : pickElement(List.of("a", "t", "day=1"));
      ListOptions options = (recursive ? ListOptions.RECURSIVE : ListOptions.CHILDREN).withPageSize(pageSize).withStartAfter(startAfter).withNamePrefix(namePrefix);
      PageReader reader = token -> {
        if (gateway) return listObjects("LISTGUARD_GATEWAY_ENDPOINT", root + directory, pageSize == 0 ? 1000 : pageSize, token);
        Listing listing = pickElement(clients).listPage(toPath(directory), options.withContinuationToken(token));
        var entries = new LinkedHashMap<String, Long>();
        if (!listing.isFile()) for (ListingEntry entry : listing) if (entries.put(entry.toKey(), entry.isDirectory() ? -1 : entry.length()) != null) reportViolation("duplicate " + entry);
        return new Page(entries, listing.getContinuationToken());
      };
      String kind = (gateway ? "gateway " : "") + (slowSeconds > 60 ? "pinned " : "") + "listing";
      Instant startTime = Instant.now();
      int firstVersion = minVersion, lastVersion = 0, failureCount = 0;
      var actual = new TreeMap<String, Long>(KEY_ORDER);
      for (String token = null; ; ) {
        Page page;
        try { page = reader.readPage(token); } catch (Exception e) {
          String code = e instanceof NotAppliedException refusal ? refusal.getCode().name() : e.toString();
          if (token == null && (code.equals("NOT_FOUND") || code.equals("NOT_A_DIRECTORY"))) page = new Page(Map.of(), null);
          else {
            if (token != null && !code.equals("SNAPSHOT_EXPIRED") && ++failureCount < 6) continue;
            if (code.equals("NOT_FOUND")) reportViolation("a later page of " + root + directory + " failed: " + e);
            if (code.equals("SNAPSHOT_EXPIRED")) System.out.println(root + directory + " expired after " + Duration.between(startTime, Instant.now()) + ": " + e.getMessage());
            countEvent("failed " + kind + " " + code);
            return;
          }
        }
        if (token == null) lastVersion = states.size() - 1;
        page.entries().forEach((key, length) -> { if (!actual.isEmpty() && KEY_ORDER.compare(actual.lastKey(), key) >= 0) reportViolation(root + directory + key + " is out of order"); actual.put(key, length); });
        if ((token = page.token()) == null) break;
        if (Duration.between(startTime, Instant.now()).toSeconds() < slowSeconds) Thread.sleep(drawInt(maxPauseMillis + 1));
      }
      var candidates = new ArrayList<Map<String, Long>>();
      boolean nonAtomic = false;
      for (int version = firstVersion; version <= lastVersion; version++) {
        var expected = new HashMap<String, Long>();
        selectSubtree(states.get(version), directory).forEach((path, length) -> {
          String key = path.substring(directory.length());
          if (KEY_ORDER.compare(key, startAfter) > 0 && key.startsWith(namePrefix) && !(gateway && length < 0) && (recursive || key.lastIndexOf('/', key.length() - 2) < 0)) expected.put(key, length);
        });
        candidates.add(expected);
        nonAtomic |= version > firstVersion && nonAtomicVersions.contains(version);
      }
      var extra = actual.entrySet().stream().filter(entry -> candidates.stream().noneMatch(state -> entry.getValue().equals(state.get(entry.getKey())))).toList();
      var missing = candidates.get(0).keySet().stream().filter(key -> !actual.containsKey(key) && candidates.stream().allMatch(state -> state.containsKey(key))).sorted().toList();
      if (nonAtomic ? extra.isEmpty() && missing.isEmpty() : candidates.contains(actual)) countEvent("checked " + kind + (nonAtomic ? " beside concurrent calls" : ""));
      else reportViolation("%s of %s%s from %s, %s, in versions %d to %d: %d extra %.300s, %d missing %.300s\n  %s".formatted(kind, root, directory, startTime, options, firstVersion, lastVersion,
          extra.size(), extra, missing.size(), missing, String.join("\n  ", descriptions.stream().map(text -> "%.900s".formatted(text)).toList())));
    }

    void startListing(int maxPauseMillis, int slowSeconds) { slowListings.add(threads.submit(() -> { checkListing(maxPauseMillis, slowSeconds); return null; })); }

    void runSteps() throws Exception {
      rounds.add(this);
      for (int step = 0; step < STEP_COUNT && !stopped && !retired; step++) {
        // A complete recursive listing starts the import of an adopted tree, so some rounds have few.
        if (root.hashCode() % 3 != 0 || drawInt(4) == 0) { startListing(1500, SHORT_LISTINGS ? 1 : 12); startListing(0, 0); }
        if (!SHORT_LISTINGS && drawInt(14) == 0) startListing(20_000, 125);
        Thread.sleep(drawInt(3) == 0 ? drawInt(2500) : drawInt(120));
        applyChanges(pickChanges());
      }
      finished = true;
      countEvent("rounds");
    }
  }

  public static void main(String[] arguments) throws Exception {
    for (String endpoint : ENVIRONMENT.get("LISTGUARD_ENDPOINTS").split(",")) clients.add(ListGuardClient.builder().environment(ENVIRONMENT).fixedEndpoints(endpoint).build());
    writer = ListGuardClient.builder().environment(ENVIRONMENT).timeout(Duration.ofSeconds(44)).build();
    var tasks = new ArrayList<Future<?>>();
    var roundCount = new AtomicInteger();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) tasks.add(threads.submit(() -> {
      while (!stopped) {
        var round = new Round("round-" + roundCount.incrementAndGet() + "/");
        round.seedStore();
        Thread.sleep(1000 * (Long.parseLong(arguments[2]) + 3));
        round.runSteps();
      }
      return null;
    }));
    for (; !Files.exists(Path.of(arguments[0])); Thread.sleep(200)) if (!rounds.isEmpty()) { Round round = pickElement(rounds); if (round.finished) round.checkListing(0, 0); }
    stopped = true;
    for (var task : tasks) task.get();
    for (var task : slowListings) task.get();
    var expectedFiles = new ArrayList<String>();
    for (Round round : rounds) {
      for (int index = 0; index < (SHORT_LISTINGS ? 0 : 4); index++) round.checkListing(0, 0);
      if (!round.retired) round.getState().forEach((key, length) -> expectedFiles.add(length + " " + round.root + key));
    }
    Files.write(Path.of(arguments[0] + ".expected"), expectedFiles);
    counts.forEach((name, count) -> System.out.println(name + ": " + count));
    System.exit(counts.containsKey("violations") ? 1 : 0);
  }
}
