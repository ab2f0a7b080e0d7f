package io.listguard.verification.guarantees;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs the tests without faults concurrently, and those with faults one at a time. */
class GuaranteesIT {
  @Nested
  class WithoutFaults {
    @Nested
    @Execution(ExecutionMode.CONCURRENT)
    class Consistency extends ConsistencyTests {}

    @Nested
    @Execution(ExecutionMode.CONCURRENT)
    class ReportedFailures extends ReportedFailureTests {}
  }

  @Nested
  class WithFaults extends FaultTests {}
}
