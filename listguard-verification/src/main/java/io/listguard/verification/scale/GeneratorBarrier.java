package io.listguard.verification.scale;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardException;
import io.listguard.client.NotAppliedException;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;

/** Lets the generators of a run start each step together. Each arrival is a file in the cluster. */
final class GeneratorBarrier {
  private static final String FAILURE_PREFIX = "failed-";

  private final ScenarioContext context;
  private final LoadGenerator generator;
  private final String directory;
  private int stepNumber;

  GeneratorBarrier(ScenarioContext context, LoadGenerator generator) {
    this.context = context;
    this.generator = generator;
    directory = generator.getSharedPath("/barriers");
  }

  void waitForAll() throws IOException {
    if (!generator.existingCluster) {
      return;
    }
    String prefix = "step-" + ++stepNumber + "-";
    try {
      createMarker(prefix, CreateOptions.EXCLUSIVE);
    } catch (NotAppliedException e) {
      if (e.getCode() != ErrorCode.ALREADY_EXISTS) {
        throw e;
      }
      throw new IOException(
          "--run %d --generator %d has already been used on this cluster"
              .formatted(generator.runNumber, generator.number),
          e);
    }
    context.waitUntil("all generators have reached step " + stepNumber, () -> haveArrived(prefix));
  }

  /** Ends the other generators at their next step. */
  void reportFailure() {
    try {
      if (generator.count > 1) {
        createMarker(FAILURE_PREFIX, CreateOptions.OVERWRITE);
      }
    } catch (ListGuardException e) {
      context.logProgress("cannot report the failure to the other generators: " + e.getMessage());
    }
  }

  private void createMarker(String prefix, CreateOptions options) throws ListGuardException {
    context
        .getClient()
        .put(directory + "/" + prefix + generator.number, new byte[0], options.withParents());
  }

  private boolean haveArrived(String prefix) throws IOException {
    int arrivalCount = 0;
    for (ListingEntry marker : context.getClient().list(directory)) {
      if (marker.name().startsWith(FAILURE_PREFIX)) {
        throw new IOException(
            "Generator " + marker.name().substring(FAILURE_PREFIX.length()) + " has failed");
      }
      arrivalCount += marker.name().startsWith(prefix) ? 1 : 0;
    }
    return arrivalCount >= generator.count;
  }
}
