package io.listguard.verification.simulation;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.testing.TestBucket;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.History;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Violation;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Writes to the bucket without ListGuard: the objects that it starts with, and foreign ones. */
final class DirectProducer {
  private final TestBucket bucket;
  private final RandomCalls calls;
  private final RandomGenerator random;
  private final Set<String> filePaths = new HashSet<>();
  private final Set<String> directoryPaths = new HashSet<>();
  private final Set<String> markerKeys = new HashSet<>();
  private final Map<String, String> foreignEtags = new TreeMap<>();

  private boolean foreignObjectsRemoved;

  DirectProducer(TestBucket bucket, RandomCalls calls, RandomGenerator random) {
    this.bucket = bucket;
    this.calls = calls;
    this.random = random;
  }

  void writeInitialObjects(History history) {
    for (int i = random.nextInt(12); i > 0; i--) {
      // The longest of three paths, so that most top-level names are directories.
      String path =
          Stream.generate(() -> calls.generatePath(random))
              .limit(3)
              .max(Comparator.comparingInt(String::length))
              .orElseThrow();
      if (directoryPaths.contains(path)
          || filePaths.stream().anyMatch(file -> (path + "/").startsWith(file + "/"))) {
        continue;
      }
      writeInitialObject(history, path.substring(1) + (random.nextInt(6) == 0 ? "/" : ""));
    }
  }

  /** Writes a file or, if {@code key} ends in a slash, a directory marker. */
  void writeInitialObject(History history, String key) {
    for (int end = key.indexOf('/'); end > 0; end = key.indexOf('/', end + 1)) {
      String directory = "/" + key.substring(0, end);
      if (directoryPaths.add(directory)) {
        history.addExisting(new Call.CreateDirectory(directory));
      }
    }
    if (key.endsWith("/")) {
      markerKeys.add(key);
      bucket.putObject(key, "");
    } else {
      filePaths.add("/" + key);
      history.addExisting(new Call.Put("/" + key, writeNewContent(key), false));
    }
  }

  /** Occupies free keys, at which the workload is likely to create files. */
  void writeForeignObjects() {
    for (int i = 0; i < 3; i++) {
      String path = calls.generatePath(random);
      if (!filePaths.contains(path) && !foreignEtags.containsKey(path.substring(1))) {
        writeForeignObject(path.substring(1));
      }
    }
  }

  void writeForeignObject(String key) {
    writeForeignObject(key, calls.generateContent(random));
  }

  void writeForeignObject(String key, Content content) {
    writeObject(key, content);
    foreignEtags.put(key, content.computeEtag());
  }

  /** The object at {@code key} is now a file, and is checked like any other file. */
  void markVisible(String key) {
    foreignEtags.remove(key);
  }

  boolean isForeign(String key) {
    return foreignEtags.containsKey(key);
  }

  boolean wasDeletedDirectly(String key) {
    return foreignObjectsRemoved && foreignEtags.containsKey(key);
  }

  private Content writeNewContent(String key) {
    Content content = calls.generateContent(random);
    writeObject(key, content);
    return content;
  }

  void writeObject(String key, Content content) {
    bucket.awaitRequest(
        store ->
            store.putObject(key, ByteBuffer.wrap(content.toBytes()), ObjectMetadata.EMPTY, null));
  }

  /**
   * Checks that the foreign objects are intact, and deletes them so that the bucket can converge.
   */
  Optional<Violation> removeForeignObjects() {
    Map<String, String> damaged = new TreeMap<>(foreignEtags);
    bucket
        .getControl()
        .listTruth("")
        .forEach(object -> damaged.remove(object.key(), object.etag()));
    foreignObjectsRemoved = true;
    foreignEtags.keySet().forEach(bucket::deleteObject);
    return damaged.keySet().stream()
        .findFirst()
        .map(
            key ->
                new Violation(
                    Violation.Kind.BUCKET_NOT_CONVERGED,
                    "The foreign object " + key + " was overwritten or deleted"));
  }

  /**
   * Lists the bucket without this direct writer's markers of non-empty directories, which may stay.
   */
  List<ObjectSummary> listCheckedObjects() {
    return bucket.getControl().listTruth("").stream()
        .filter(
            object ->
                !markerKeys.contains(object.key())
                    || bucket.getControl().listTruth(object.key()).size() == 1)
        .toList();
  }
}
