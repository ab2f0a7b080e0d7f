package io.listguard.verification.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.DirectAccess;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.Content;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the direct writes, and follows every version through the changes of the bucket. */
final class BucketHistory {
  /**
   * An object at one key.
   *
   * @param version null for an empty marker, and for a copy that lacks attributes
   * @param direct false if ListGuard or its client wrote it
   */
  record Occupant(String etag, @Nullable ObjectVersion version, boolean direct) {}

  /**
   * A request of ListGuard that deleted or overwrote an object of {@code version}.
   *
   * @param original whether that object was the direct write itself
   * @param lastCopy whether no other key held the version
   * @param replacement null for a DELETE
   * @param predecessors the objects at {@code key} before the removed one
   */
  record Removal(
      long nanos,
      String key,
      ObjectVersion version,
      boolean original,
      boolean lastCopy,
      @Nullable Occupant replacement,
      List<Occupant> predecessors) {}

  private final SimulatedScheduler world;
  private final DirectAccess store;
  private final Consumer<Object> trace;
  private final List<ObjectVersion> versions = new ArrayList<>();
  private final Map<String, Occupant> occupants = new TreeMap<>();
  private final ListMultimap<String, Occupant> formerOccupants = ArrayListMultimap.create();
  private final Map<Integer, Long> replacementNanosById = new TreeMap<>();
  private final Set<String> directlyChangedKeys = new TreeSet<>();
  private final Map<String, Long> lastDeleteNanosByKey = new TreeMap<>();
  private final Set<Integer> idsWithReplacedCopy = new TreeSet<>();
  private final List<Removal> removals = new ArrayList<>();

  BucketHistory(SimulatedScheduler world, DirectAccess store, Consumer<Object> trace) {
    this.world = world;
    this.store = store;
    this.trace = trace;
  }

  List<ObjectVersion> getVersions() {
    return versions;
  }

  List<Removal> getRemovals() {
    return removals;
  }

  Map<String, Occupant> getOccupants() {
    return occupants;
  }

  /** Returns when a direct writer first overwrote or deleted an object of {@code version}. */
  long getReplacementNanos(ObjectVersion version) {
    return replacementNanosById.getOrDefault(version.id(), RecordedCall.NEVER);
  }

  /** Returns whether {@code key} has held an object that ListGuard wrote. */
  boolean hadOwnObject(String key) {
    return formerOccupants.get(key).stream().anyMatch(occupant -> !occupant.direct());
  }

  /** Returns when a direct writer last deleted {@code key}, or {@link Long#MIN_VALUE}. */
  long getLastDeleteNanos(String key) {
    return lastDeleteNanosByKey.getOrDefault(key, Long.MIN_VALUE);
  }

  /** Returns whether a direct writer replaced a copy that ListGuard had made of {@code version}. */
  boolean wasCopyReplaced(ObjectVersion version) {
    return idsWithReplacedCopy.contains(version.id());
  }

  boolean wasChangedDirectly(String key) {
    return directlyChangedKeys.contains(key);
  }

  List<String> findKeys(ObjectVersion version) {
    return occupants.keySet().stream()
        .filter(key -> version.equals(occupants.get(key).version()))
        .toList();
  }

  /** Returns the bytes that were last written directly to {@code key}. */
  Optional<Content> findDirectContent(String key) {
    return Lists.reverse(versions).stream()
        .filter(version -> version.direct() && version.key().equals(key))
        .map(ObjectVersion::content)
        .findFirst();
  }

  ObjectVersion addClientVersion(String key, Content content, boolean withAttributes) {
    return addVersion(key, content, withAttributes, /* direct= */ false);
  }

  void writeDirectly(String key, Content content, boolean withAttributes) {
    ObjectVersion version = addVersion(key, content, withAttributes, /* direct= */ true);
    trace.accept(version);
    store.putObject(key, content.toBytes(), version.metadata());
    replaceDirectly(
        key, new Occupant(content.computeEtag(), isEmptyMarker(version) ? null : version, true));
  }

  void deleteDirectly(String key) {
    trace.accept(RecordedCall.formatTime(world.nanoTime()) + " direct DELETE '" + key + "'");
    store.deleteObject(key);
    lastDeleteNanosByKey.put(key, world.nanoTime());
    replaceDirectly(key, null);
  }

  static boolean isEmptyMarker(ObjectVersion version) {
    return version.isMarker() && version.content().length() == 0;
  }

  private ObjectVersion addVersion(
      String key, Content content, boolean withAttributes, boolean direct) {
    int id = versions.size();
    boolean empty = content.length() == 0;
    boolean repeatsBytes =
        versions.stream()
            .anyMatch(other -> other.key().equals(key) && other.content().equals(content));
    ObjectMetadata metadata = ObjectMetadata.EMPTY;
    if (withAttributes || empty || repeatsBytes) {
      metadata =
          new ObjectMetadata(
              withAttributes ? "text/x-" + id : "",
              Map.of("version", String.valueOf(id)),
              withAttributes ? Map.of("cache-control", "max-age=" + id) : Map.of());
    }
    Occupant occupant = occupants.get(key);
    long now = world.nanoTime();
    var version =
        new ObjectVersion(
            id,
            key,
            content,
            empty && key.endsWith("/") ? ObjectMetadata.EMPTY : metadata,
            direct,
            now,
            occupant != null && occupant.direct() && occupant.version() != null
                ? occupant.version().occupiedSinceNanos()
                : now,
            repeatsBytes || empty);
    versions.add(version);
    return version;
  }

  private void replaceDirectly(String key, @Nullable Occupant replacement) {
    Occupant replaced = replaceOccupant(key, replacement);
    if (replaced != null && replaced.version() != null) {
      directlyChangedKeys.add(key);
      if (!replaced.direct()) {
        idsWithReplacedCopy.add(replaced.version().id());
      }
      replacementNanosById.putIfAbsent(replaced.version().id(), world.nanoTime());
    }
  }

  /** Must be called as soon as the store has applied {@code request}. */
  void addRequest(LoggedRequest request) {
    if (request.operation() != S3Operation.PUT && request.operation() != S3Operation.DELETE) {
      return;
    }
    String key = request.key();
    Occupant replacement = store.findHead(key).map(this::identifyObject).orElse(null);
    List<Occupant> predecessors = List.copyOf(formerOccupants.get(key));
    Occupant removed = replaceOccupant(key, replacement);
    if (removed != null && removed.version() != null) {
      removals.add(
          new Removal(
              world.nanoTime(),
              key,
              removed.version(),
              removed.direct(),
              findKeys(removed.version()).isEmpty(),
              replacement,
              predecessors));
    }
  }

  /** The first version of some bytes may have no attributes, so the later ones are tried first. */
  private Occupant identifyObject(ObjectHead object) {
    return new Occupant(
        object.summary().etag(),
        Lists.reverse(versions).stream()
            .filter(version -> !isEmptyMarker(version) && version.isHeldBy(object))
            .findFirst()
            .orElse(null),
        /* direct= */ false);
  }

  private @Nullable Occupant replaceOccupant(String key, @Nullable Occupant replacement) {
    Occupant replaced =
        replacement == null ? occupants.remove(key) : occupants.put(key, replacement);
    if (replaced != null) {
      formerOccupants.put(key, replaced);
    }
    return replaced;
  }
}
