package io.listguard.verification.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records which queries of a history returned which file versions, identified by their length. */
final class FileVersions {
  private final Map<Long, Integer> lastReaderIndexByLength = new HashMap<>();
  private final Set<Integer> repeatedLengths = new HashSet<>();
  private final Set<String> expectedEtags = new HashSet<>();
  private final Optional<Content> firstUnreadContent;

  FileVersions(List<Operation> operations) {
    List<Content> contents = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (operation.call() instanceof Call.Put put) {
        contents.add(put.content());
      } else if (operation.call() instanceof Call.ConditionalPut put) {
        contents.add(put.content());
        expectedEtags.add(put.expectedEtag());
      } else if (operation.result() instanceof Result.FoundFile file) {
        lastReaderIndexByLength.put(file.length(), index);
      } else if (operation.result() instanceof Result.Listed listed) {
        for (ListedEntry entry : listed.entries()) {
          if (!entry.isDirectory()) {
            lastReaderIndexByLength.put(entry.length(), index);
          }
        }
      }
    }
    Set<Integer> writtenLengths = new HashSet<>();
    for (Content content : contents) {
      if (!writtenLengths.add(content.length())) {
        repeatedLengths.add(content.length());
      }
    }
    firstUnreadContent = contents.stream().filter(this::isUnread).findFirst();
  }

  /** Gives the same content to all puts that no query returned. No answer can tell them apart. */
  Call normalizeCall(Call call) {
    return call instanceof Call.Put put && isUnread(put.content())
        ? new Call.Put(put.path(), firstUnreadContent.orElseThrow(), put.overwrite())
        : call;
  }

  /**
   * Returns the index of the last query that returned {@code content}, or null if none did or if
   * another put has the same length.
   */
  @Nullable Integer getLastReaderIndex(Content content) {
    return repeatedLengths.contains(content.length())
        ? null
        : lastReaderIndexByLength.get((long) content.length());
  }

  /** A conditional write reads the version whose ETag it expects. */
  private boolean isUnread(Content content) {
    return !lastReaderIndexByLength.containsKey((long) content.length())
        && !expectedEtags.contains(content.computeEtag());
  }
}
