package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Standard output in UTF-8. Unlike {@link System#out}, it reports a full disk or a closed pipe. */
final class Output extends BufferedOutputStream {
  @SuppressWarnings("SystemConsoleNull") // Console.isTerminal needs JDK 22.
  static final boolean IS_TERMINAL = System.console() != null;

  private static final CharMatcher TERMINAL_CONTROLS =
      IS_TERMINAL ? CharMatcher.javaIsoControl() : CharMatcher.none();

  Output() {
    super(new FileOutputStream(FileDescriptor.out), 1 << 16);
  }

  /** Like {@code ls}, shows the control characters of a name as {@code ?} on a terminal. */
  void printLine(String line) throws IOException {
    write(TERMINAL_CONTROLS.replaceFrom(line, '?').getBytes(UTF_8));
    write('\n');
  }

  void printJson(MessageOrBuilder message) throws IOException {
    var printer = JsonFormat.printer().preservingProtoFieldNames().includingDefaultValueFields();
    write((printer.print(message) + "\n").getBytes(UTF_8));
  }

  void printTable(List<String> columns, List<List<String>> rows) throws IOException {
    List<List<String>> lines = Stream.concat(Stream.of(columns), rows.stream()).toList();
    int[] widths = new int[columns.size()];
    for (List<String> cells : lines) {
      for (int i = 0; i < widths.length - 1; i++) {
        widths[i] = Math.max(widths[i], cells.get(i).length() + 2);
      }
    }
    for (List<String> cells : lines) {
      var line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(Strings.padEnd(cells.get(i), widths[i], ' '));
      }
      printLine(line.toString());
    }
  }
}
