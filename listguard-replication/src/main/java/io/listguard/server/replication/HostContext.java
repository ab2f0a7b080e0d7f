package io.listguard.server.replication;

import com.google.common.util.concurrent.RateLimiter;
import io.listguard.server.replication.log.HighWaterMark;
import io.listguard.server.replication.log.SharedLog;
import io.listguard.server.replication.topology.TopologyStore;
import io.listguard.server.storage.StorageEngine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What the replicas of one node share.
 *
 * @param blockingExecutor has no thread limit, so its tasks may wait for the disk or for each other
 * @param failure completing it stops every replica
 */
record HostContext(
    ReplicationConfig config,
    Duration roundTimeout,
    SharedLog log,
    HighWaterMark mark,
    StorageEngine engine,
    TopologyStore topology,
    Peers peers,
    RateLimiter snapshotRateLimiter,
    Executor blockingExecutor,
    Leadership.Listener listener,
    CompletableFuture<Throwable> failure) {}
