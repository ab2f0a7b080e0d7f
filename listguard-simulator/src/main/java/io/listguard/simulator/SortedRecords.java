package io.listguard.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe sorted map of byte arrays that survives a crash of the process. Keys and values are
 * in a {@link RecordLog}, and the heap has only their addresses, in leaves that are rebuilt at the
 * start. It replaced RocksDB, which took over a third of the CPU time (journal/971-store-cost.md).
 *
 * <p>Invariant: the ranges of the leaves that are not removed partition the key space, and a record
 * is read and released only under the lock of its key's leaf.
 */
final class SortedRecords {
  private static final byte[] MIN_KEY = {};

  private final RecordLog log;
  private final int leafCapacity;
  private final ConcurrentNavigableMap<byte[], Leaf> leaves =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  /** The addresses of the keys from {@code startKey} to before {@code endKey}, in key order. */
  private final class Leaf extends ReentrantLock implements AutoCloseable {
    final byte[] startKey;
    final long[] addresses = new long[leafCapacity];
    byte @Nullable [] endKey;
    int size;
    boolean removed;

    Leaf(byte[] startKey, byte @Nullable [] endKey) {
      this.startKey = startKey;
      this.endKey = endKey;
    }

    boolean coversKey(byte[] key) {
      return !removed && (endKey == null || Arrays.compareUnsigned(key, endKey) < 0);
    }

    /** Returns the index of {@code key}, or the complement of its insertion point. */
    int searchKey(byte[] key) {
      int low = 0;
      int high = size;
      while (low < high) {
        int middle = (low + high) >>> 1;
        int order = log.compareKey(addresses[middle], key);
        if (order == 0) {
          return middle;
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return ~low;
    }

    void insertAddress(int index, long address) {
      System.arraycopy(addresses, index, addresses, index + 1, size++ - index);
      addresses[index] = address;
      if (size == leafCapacity) {
        int keptCount = size / 2;
        var right = new Leaf(log.readKey(addresses[keptCount]), endKey);
        right.size = size - keptCount;
        System.arraycopy(addresses, keptCount, right.addresses, 0, right.size);
        size = keptCount;
        endKey = right.startKey;
        leaves.put(right.startKey, right);
      }
    }

    void replaceAddress(int index, long address) {
      log.releaseRecord(addresses[index]);
      addresses[index] = address;
    }

    @Override
    public void close() {
      unlock();
    }
  }

  /** {@code allocator} runs the blocking creation of files. */
  SortedRecords(Path directory, int leafCapacity, Executor allocator) throws IOException {
    this.leafCapacity = leafCapacity;
    leaves.put(MIN_KEY, new Leaf(MIN_KEY, null));
    log = new RecordLog(directory, allocator);
    log.recoverRecords(this::recoverRecord);
  }

  /** A crash in the middle of a write leaves two live records of its key. */
  private void recoverRecord(long address) {
    byte[] key = log.readKey(address);
    try (Leaf leaf = lockLeaf(key)) {
      int index = leaf.searchKey(key);
      if (index < 0) {
        leaf.insertAddress(~index, address);
      } else if (log.readSequence(address) > log.readSequence(leaf.addresses[index])) {
        leaf.replaceAddress(index, address);
      } else {
        log.releaseRecord(address);
      }
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // The caller closes the leaf.
  private Leaf lockLeaf(byte[] key) {
    while (true) {
      Leaf leaf = Objects.requireNonNull(leaves.floorEntry(key)).getValue();
      leaf.lock();
      if (leaf.coversKey(key)) {
        return leaf;
      }
      leaf.unlock();
    }
  }

  byte @Nullable [] findValue(byte[] key) {
    try (Leaf leaf = lockLeaf(key)) {
      int index = leaf.searchKey(key);
      return index < 0 ? null : log.readValue(leaf.addresses[index]);
    }
  }

  void putValue(byte[] key, byte[] value) {
    try (Leaf leaf = lockLeaf(key)) {
      int index = leaf.searchKey(key);
      long address = log.appendRecord(key, value);
      if (index < 0) {
        leaf.insertAddress(~index, address);
      } else {
        leaf.replaceAddress(index, address);
      }
    }
  }

  void removeKey(byte[] key) {
    Leaf leaf = lockLeaf(key);
    try (leaf) {
      int index = leaf.searchKey(key);
      if (index < 0) {
        return;
      }
      log.releaseRecord(leaf.addresses[index]);
      System.arraycopy(leaf.addresses, index + 1, leaf.addresses, index, --leaf.size - index);
      if (leaf.size > 0) {
        return;
      }
    }
    removeEmptyLeaf(leaf);
  }

  /** Gives the range of {@code leaf} to its left neighbor. Locks are taken from left to right. */
  private void removeEmptyLeaf(Leaf leaf) {
    for (Map.Entry<byte[], Leaf> left; (left = leaves.lowerEntry(leaf.startKey)) != null; ) {
      try (Leaf neighbor = lockLeaf(left.getKey())) {
        if (neighbor.coversKey(leaf.startKey)) {
          return; // Another thread has removed the leaf.
        }
        if (Arrays.equals(neighbor.endKey, leaf.startKey)) {
          try (Leaf current = lockLeaf(leaf.startKey)) {
            if (current.size == 0) {
              neighbor.endKey = current.endKey;
              current.removed = true;
              leaves.remove(current.startKey);
            }
            return;
          }
        }
      }
    }
  }

  /** Reclaims disk space. Only one thread may call it. */
  void compactLog() throws IOException {
    log.compactSegments(
        address -> {
          byte[] key = log.readKey(address);
          try (Leaf leaf = lockLeaf(key)) {
            int index = leaf.searchKey(key);
            if (index >= 0 && leaf.addresses[index] == address) {
              leaf.replaceAddress(index, log.copyRecord(address));
            }
          }
        });
  }

  /** Reads entries in ascending key order. It sees each write that ended before a call. */
  final class Scanner {
    private @Nullable Leaf lastLeaf;
    private int lastIndex;

    /** Returns the first entry at or after {@code key}, or null. */
    Map.@Nullable Entry<byte[], byte[]> advanceTo(byte[] key) {
      for (byte[] position = key; position != null; ) {
        try (Leaf leaf = lockNextLeaf(position)) {
          int index = findCeiling(leaf, position);
          if (index < leaf.size) {
            lastLeaf = leaf;
            lastIndex = index;
            long address = leaf.addresses[index];
            return Map.entry(log.readKey(address), log.readValue(address));
          }
          position = leaf.endKey;
        }
      }
      return null;
    }

    @SuppressWarnings("LockNotBeforeTry") // The caller closes the leaf.
    private Leaf lockNextLeaf(byte[] key) {
      if (lastLeaf != null && Arrays.compareUnsigned(lastLeaf.startKey, key) <= 0) {
        lastLeaf.lock();
        if (lastLeaf.coversKey(key)) {
          return lastLeaf;
        }
        lastLeaf.unlock();
      }
      return lockLeaf(key);
    }

    private int findCeiling(Leaf leaf, byte[] key) {
      if (leaf.equals(lastLeaf)
          && lastIndex + 1 < leaf.size
          && log.compareKey(leaf.addresses[lastIndex], key) < 0
          && log.compareKey(leaf.addresses[lastIndex + 1], key) >= 0) {
        return lastIndex + 1;
      }
      int index = leaf.searchKey(key);
      return index < 0 ? ~index : index;
    }
  }
}
