package io.listguard.verification.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The picocli mixin that prints the figures of {@code verify} and {@code bench}. */
public final class ReportPrinter {
  private static final int DECIMAL_PLACES = 3;

  @Option(names = "--json", description = "Print the figures as one JSON object.")
  private boolean json;

  /** Prints {@code figures} in their order, and then {@code violation_count}. */
  public void printReport(
      PrintWriter output, Map<String, ? extends Number> figures, long violationCount) {
    Map<String, Number> report = new LinkedHashMap<>();
    figures.forEach((name, value) -> report.put(name, roundValue(value)));
    report.put("violation_count", violationCount);
    if (json) {
      output.println(new ObjectMapper().valueToTree(report).toString());
    } else {
      report.forEach((name, value) -> output.println(name + " " + value));
    }
  }

  private static Number roundValue(Number value) {
    return value instanceof Double fraction && Double.isFinite(fraction)
        ? BigDecimal.valueOf(fraction).setScale(DECIMAL_PLACES, RoundingMode.HALF_EVEN)
        : value;
  }
}
