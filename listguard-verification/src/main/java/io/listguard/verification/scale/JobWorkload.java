package io.listguard.verification.scale;

import java.io.IOException;
import java.util.List;

/** The jobs and readers of one profile of the nightly cycle. */
interface JobWorkload extends MeasuredWorkload {
  List<Arrivals> listArrivals(NightlyRates rates);

  /** Commits about {@code fileCount} files. */
  void preload(int fileCount) throws IOException;

  /** Waits until the preloaded files are at their natural keys. */
  void waitForPreloadCopies() throws IOException;

  /** Stops the writers, waits until nothing is pending, and checks the bucket and the listings. */
  void checkConvergence() throws IOException;
}
