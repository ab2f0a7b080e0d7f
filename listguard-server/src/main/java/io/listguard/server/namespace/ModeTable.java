package io.listguard.server.namespace;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ModeRule;
import io.listguard.protocol.wire.ModeRules;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of the row that gives each path its {@link DirectoryMode}. Immutable.
 *
 * <p>Rules are keyed by path, because a mode describes who writes a range of keys. So it outlasts
 * the overwrite of a table, and applies to the objects that a renamed directory has left behind.
 */
public final class ModeTable {
  /** Every path is shared. */
  public static final ModeTable EMPTY = new ModeTable(null);

  static final int PARTITION = 0;
  static final ByteString KEY = Table.MODE_RULES.newKey().build();

  private static final int MAX_ROW_BYTES = 1 << 20;
  private static final int MAX_CHANGE_TOKENS = 4096;

  private final @Nullable ByteString row;
  private final List<Long> changeTokens;

  /** The keys end in a slash, or are empty, so those of a subtree are adjacent. */
  private final NavigableMap<String, ModeRule> rulesByPrefix = new TreeMap<>();

  ModeTable(@Nullable ByteString row) {
    this.row = row;
    ModeRules stored = Rows.parse(ModeRules.parser(), row);
    changeTokens = stored.getChangeTokensList();
    stored.getRulesList().forEach(rule -> rulesByPrefix.put(getPrefix(rule), rule));
  }

  private static String getPrefix(ModeRule rule) {
    return NamespacePath.parse(rule.getPath()).toPrefix();
  }

  /** Returns {@code EXCLUSIVE} only if {@code path} and all paths under it are exclusive by now. */
  public DirectoryMode getMode(NamespacePath path, StoreTime now) {
    return !rulesByPrefix.isEmpty()
            && findRule(path.toPrefix()).filter(rule -> isInEffect(rule, now)).isPresent()
            && listRules(path).stream().allMatch(rule -> isInEffect(rule, now))
        ? DirectoryMode.EXCLUSIVE
        : DirectoryMode.SHARED;
  }

  /** Returns the mode of one object key. */
  public DirectoryMode getKeyMode(String key, StoreTime now) {
    return findRule(key).filter(rule -> isInEffect(rule, now)).isPresent()
        ? DirectoryMode.EXCLUSIVE
        : DirectoryMode.SHARED;
  }

  private static boolean isInEffect(ModeRule rule, StoreTime now) {
    return rule.getExclusive() && now.earliestSecond() > rule.getStartEpochSecond();
  }

  /**
   * Returns the latest date of a direct write that is shown at an object key or under a prefix, or
   * {@link StoreRecords#NO_CUTOFF} if it is shared.
   */
  public long getCutoffSecond(String key) {
    return findRule(key).map(ModeRule::getCutoffEpochSecond).orElse(StoreRecords.NO_CUTOFF);
  }

  /** Returns the latest date after which an exclusive rule of the subtree starts, or 0. */
  public long getStartSecond(NamespacePath path) {
    return listRules(path).stream().mapToLong(ModeRule::getStartEpochSecond).max().orElse(0);
  }

  /** Returns the rules at and under {@code path}. */
  public List<ModeRule> listRules(NamespacePath path) {
    return ImmutableList.copyOf(selectSubtree(rulesByPrefix, path).values());
  }

  public boolean isEmpty() {
    return rulesByPrefix.isEmpty();
  }

  public boolean hasApplied(long changeToken) {
    return changeTokens.contains(changeToken);
  }

  private Optional<ModeRule> findRule(String key) {
    return findRule(rulesByPrefix, key);
  }

  /** Returns the deepest of {@code rules} whose prefix starts {@code key}. */
  private static Optional<ModeRule> findRule(NavigableMap<String, ModeRule> rules, String key) {
    for (int end = key.lastIndexOf('/'); end >= 0; end = key.lastIndexOf('/', end - 1)) {
      ModeRule rule = rules.get(key.substring(0, end + 1));
      if (rule != null) {
        return Optional.of(rule);
      }
    }
    return Optional.ofNullable(rules.get(""));
  }

  private static NavigableMap<String, ModeRule> selectSubtree(
      NavigableMap<String, ModeRule> rules, NamespacePath path) {
    return path.isRoot()
        ? rules
        : rules.subMap(path.toPrefix(), true, path.toKey() + (char) ('/' + 1), false);
  }

  /** Requires that no rule has changed after {@code timestamp}. */
  public static void requireUnchanged(Transaction transaction, long timestamp) {
    transaction.requireUnmoved(List.of(DirectoryIds.MODE_RULES), timestamp);
  }

  public Change beginChange() {
    return new Change();
  }

  /** The next version of the table. */
  public final class Change {
    private final NavigableMap<String, ModeRule> rules = new TreeMap<>(rulesByPrefix);
    private final List<Long> tokens = new ArrayList<>(changeTokens);

    private Change() {}

    /** The parts of the subtree that are exclusive already keep their dates. */
    public void makeExclusive(NamespacePath path, long cutoffSecond, long startSecond) {
      ModeRule added =
          ModeRule.newBuilder()
              .setExclusive(true)
              .setCutoffEpochSecond(cutoffSecond)
              .setStartEpochSecond(startSecond)
              .build();
      ModeRule own = findRule(rules, path.toPrefix()).filter(ModeRule::getExclusive).orElse(added);
      selectSubtree(rules, path)
          .replaceAll(
              (prefix, rule) ->
                  rule.getExclusive() ? rule : added.toBuilder().setPath(rule.getPath()).build());
      putRule(own.toBuilder().setPath(path.toString()).clearFollowsDirectory().build());
    }

    public void makeShared(NamespacePath path) {
      selectSubtree(rules, path).clear();
      if (isExclusive(path)) {
        putRule(ModeRule.newBuilder().setPath(path.toString()).build());
      }
    }

    /** Replaces all rules by {@code restored}, whose cutoffs become {@code cutoffSecond}. */
    public void replaceRules(List<ModeRule> restored, long cutoffSecond) {
      rules.clear();
      restored.forEach(rule -> putRule(withCutoff(rule, cutoffSecond).build()));
    }

    /**
     * Lets the rules at and under a renamed directory apply at {@code destination} too, unless that
     * is exclusive already. A rule that an operator has set at the destination prevails.
     */
    void followRename(NamespacePath source, NamespacePath destination, long cutoffSecond) {
      List<ModeRule> moved = List.copyOf(selectSubtree(rules, source).values());
      followDelete(source);
      if (isExclusive(destination)
          ? moved.stream().allMatch(ModeRule::getExclusive)
          : moved.stream().noneMatch(ModeRule::getExclusive)) {
        return;
      }
      for (ModeRule rule : moved) {
        String path = destination + rule.getPath().substring(source.toString().length());
        ModeRule copy =
            withCutoff(rule, cutoffSecond).setPath(path).setFollowsDirectory(true).build();
        rules.putIfAbsent(getPrefix(copy), copy);
      }
    }

    void followDelete(NamespacePath path) {
      selectSubtree(rules, path).values().removeIf(ModeRule::getFollowsDirectory);
    }

    private static ModeRule.Builder withCutoff(ModeRule rule, long cutoffSecond) {
      return rule.toBuilder()
          .setCutoffEpochSecond(rule.getExclusive() ? cutoffSecond : StoreRecords.NO_CUTOFF);
    }

    private boolean isExclusive(NamespacePath path) {
      return findRule(rules, path.toPrefix()).filter(ModeRule::getExclusive).isPresent();
    }

    private void putRule(ModeRule rule) {
      rules.put(getPrefix(rule), rule);
    }

    /** A {@code changeToken} of 0 is not recorded. */
    public void recordToken(long changeToken) {
      if (changeToken != 0) {
        tokens.add(changeToken);
      }
    }

    boolean changesRules() {
      return !rules.equals(rulesByPrefix);
    }

    /** Writes the new version, on condition that the row still has this table's. */
    public void writeTo(Transaction transaction) {
      ByteString value =
          ModeRules.newBuilder()
              .addAllRules(rules.values())
              .addAllChangeTokens(
                  tokens.subList(Math.max(0, tokens.size() - MAX_CHANGE_TOKENS), tokens.size()))
              .build()
              .toByteString();
      if (value.size() > MAX_ROW_BYTES && rules.size() > rulesByPrefix.size()) {
        throw new RequestException(
            ErrorCode.LIMIT_EXCEEDED,
            "The paths of `listguard adopt --list` would exceed %d bytes; release some, and adopt their common ancestor"
                .formatted(MAX_ROW_BYTES));
      }
      transaction.requireRow(PARTITION, KEY, row);
      transaction.putRow(PARTITION, KEY, value);
      transaction.recordInvalidation(DirectoryIds.MODE_RULES);
    }
  }
}
