package io.listguard.hadoop.bench;

import java.util.Arrays;
import java.util.Locale;

/** Prints the {@code name value} lines of a benchmark. */
final class Figures {
  private Figures() {}

  static void printFigure(String name, double value) {
    System.out.printf(Locale.ROOT, "%s %.2f%n", name, value);
  }

  static double getMedianMillis(long[] nanos) {
    return Arrays.stream(nanos).sorted().toArray()[nanos.length / 2] / 1e6;
  }
}
