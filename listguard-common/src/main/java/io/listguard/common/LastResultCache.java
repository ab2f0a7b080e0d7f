package io.listguard.common;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Remembers the last result of a pure function, such as the text of the current second. */
public final class LastResultCache<K, V> {
  private record Entry<K, V>(K argument, V result) {}

  private final Function<K, V> function;
  private volatile @Nullable Entry<K, V> last;

  public LastResultCache(Function<K, V> function) {
    this.function = function;
  }

  public V get(K argument) {
    Entry<K, V> entry = last;
    if (entry == null || !entry.argument.equals(argument)) {
      entry = new Entry<>(argument, function.apply(argument));
      last = entry;
    }
    return entry.result;
  }
}
