package io.listguard.verification.history;

import static java.lang.Boolean.parseBoolean;
import static java.lang.Integer.parseInt;
import static java.lang.Long.parseLong;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.Resources;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A simulated history with about 100 concurrent mutations of one path, half of them unanswered. */
class ContendedHistoryTest {
  private static final long STEP_LIMIT = 200_000;

  private final String history;

  ContendedHistoryTest() throws IOException {
    history = Resources.toString(Resources.getResource(getClass(), "contended-path.txt"), UTF_8);
  }

  @Test
  void acceptsTheRecordedHistory() {
    assertThat(checkHistory(history)).isEmpty();
  }

  @Test
  void rejectsAListingOfAnOverwrittenVersion() {
    assertThat(checkHistory(history.replace("a.b:145 a/ a/a:609", "a.b:145 a/ a/a:26")))
        .map(Violation::kind)
        .contains(Violation.Kind.NOT_LINEARIZABLE);
  }

  private static Optional<Violation> checkHistory(String text) {
    return LinearizabilityChecker.checkHistory(
        text.lines().skip(1).map(ContendedHistoryTest::parseOperation).toList(), STEP_LIMIT);
  }

  private static Operation parseOperation(String line) {
    PeekingIterator<String> words =
        Iterators.peekingIterator(Splitter.onPattern("[ :]").split(line).iterator());
    long startNanos = parseLong(words.next());
    long endNanos = parseLong(words.next());
    int clientId = parseInt(words.next());
    Call call = parseCall(words);
    assertThat(words.next()).isEqualTo("->");
    return new Operation(clientId, startNanos, endNanos, call, parseResult(words));
  }

  private static Call parseCall(PeekingIterator<String> words) {
    String type = words.next();
    return switch (type) {
      case "Put" ->
          new Call.Put(
              words.next(),
              new Content(parseLong(words.next()), parseInt(words.next())),
              parseBoolean(words.next()));
      case "CreateDirectory" -> new Call.CreateDirectory(words.next());
      case "Rename" -> new Call.Rename(words.next(), words.next(), parseBoolean(words.next()));
      case "Delete" -> new Call.Delete(words.next(), parseBoolean(words.next()));
      case "Lookup" -> new Call.Lookup(words.next());
      case "Read" -> new Call.Read(words.next());
      case "ListDirectory" -> new Call.ListDirectory(words.next(), parseBoolean(words.next()));
      case "AtomicBatch" -> {
        List<Call.Mutation> steps = new ArrayList<>();
        while (!words.peek().equals("->")) {
          steps.add((Call.Mutation) parseCall(words));
        }
        yield new Call.AtomicBatch(steps);
      }
      default -> throw new IllegalArgumentException("Unknown call type " + type);
    };
  }

  private static Result parseResult(Iterator<String> words) {
    String type = words.next();
    return switch (type) {
      case "Applied" -> new Result.Applied();
      case "Unknown" -> new Result.Unknown();
      case "Rejected" -> new Result.Rejected(ErrorCode.valueOf(words.next()));
      case "FoundDirectory" -> new Result.FoundDirectory();
      case "FoundFile" -> new Result.FoundFile(parseLong(words.next()), words.next());
      case "Listed" -> {
        List<ListedEntry> entries = new ArrayList<>();
        while (words.hasNext()) {
          String name = words.next();
          entries.add(new ListedEntry(name, name.endsWith("/") ? 0 : parseLong(words.next())));
        }
        yield new Result.Listed(entries);
      }
      default -> throw new IllegalArgumentException("Unknown result type " + type);
    };
  }
}
