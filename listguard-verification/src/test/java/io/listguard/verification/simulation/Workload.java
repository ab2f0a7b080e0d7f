package io.listguard.verification.simulation;

import java.time.Duration;

/** The clients into which {@link SimulatedFaults} injects faults. */
interface Workload {
  void restartRandomClient();

  void pauseRandomClient(Duration duration);
}
