package io.listguard.gateway;

import io.listguard.client.ListGuardClient;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.s3api.S3Backend;

/** Gives the simulation the gateway's bucket without its HTTP server. */
public final class GatewayBackends {
  private GatewayBackends() {}

  public static S3Backend createBackend(
      ListGuardClient client, ObjectStore store, Scheduler scheduler) {
    return new GatewayBucket(
        client,
        store,
        scheduler,
        new BufferBudget(Long.MAX_VALUE),
        /* region= */ "us-east-1",
        /* owner= */ "");
  }
}
