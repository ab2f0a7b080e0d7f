package io.listguard.testrunner;

import java.time.Duration;
import java.util.List;

/** The outcome of a job. {@code problems} has one line for each reason why it failed. */
record JobResult(Job job, Duration duration, List<TestEvent> events, List<String> problems) {
  boolean isPassed() {
    return problems.isEmpty();
  }

  long countEvents(TestEvent.EventType type) {
    return events.stream().filter(event -> event.type() == type).count();
  }
}
