package io.listguard.server.admin;

import com.google.common.net.HostAndPort;
import io.listguard.common.ValueType;
import io.listguard.protocol.rpc.CertificateExpiry;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.ResourceUsage;
import io.listguard.server.admission.JobTable;
import io.listguard.server.index.TransactionService;
import io.listguard.server.reconciler.Reconciler;
import io.listguard.server.replication.ReplicaHost;
import io.listguard.server.replication.ReplicaStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Describes this node, as a status message and as metrics. It reads only local memory. */
public final class NodeMonitor {
  private final HostAndPort clientAddress;
  private final ReplicaHost replicas;
  private final TransactionService transactions;
  private final Reconciler reconciler;
  private final JobTable jobs;
  private final GatewayRegistry gateways;
  private final StoreLagProbe lagProbe;
  private final Optional<CertificateExpiry> certificate;
  private final MeterRegistry metrics;
  private volatile IntSupplier connectionCount = () -> 0;

  public NodeMonitor(
      HostAndPort clientAddress,
      ReplicaHost replicas,
      TransactionService transactions,
      Reconciler reconciler,
      JobTable jobs,
      GatewayRegistry gateways,
      StoreLagProbe lagProbe,
      Optional<CertificateExpiry> certificate,
      MeterRegistry metrics) {
    this.certificate = certificate;
    this.clientAddress = clientAddress;
    this.replicas = replicas;
    this.transactions = transactions;
    this.reconciler = reconciler;
    this.jobs = jobs;
    this.gateways = gateways;
    this.lagProbe = lagProbe;
    this.metrics = metrics;
  }

  public void registerMetrics(RpcServer clientServer, Path dataDirectory) {
    connectionCount = clientServer::getConnectionCount;
    Gauge.builder("listguard.connections", clientServer::getConnectionCount).register(metrics);
    Gauge.builder(
            "listguard.store.lag.observed.seconds",
            () -> lagProbe.getLongestLag().map(lag -> lag.toMillis() / 1e3).orElse(Double.NaN))
        .register(metrics);
    certificate.ifPresent(
        expiry ->
            Gauge.builder(
                    "listguard.certificate.remaining.seconds",
                    () -> Duration.between(Instant.now(), expiry.end()).toSeconds())
                .register(metrics));
    Gauge.builder("listguard.demoted", () -> replicas.isDemoted() ? 1 : 0).register(metrics);
    Gauge.builder("listguard.spare", () -> replicas.isSpare() ? 1 : 0).register(metrics);
    Gauge.builder("listguard.requests.queued", jobs::getQueuedCount).register(metrics);
    Gauge.builder("listguard.groups.leaderless", this::countLeaderlessGroups).register(metrics);
    List.of(
            replicas.getStorageMetrics(),
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new ProcessorMetrics(),
            new DiskSpaceMetrics(dataDirectory.toFile()))
        .forEach(binder -> binder.bindTo(metrics));
  }

  private long countLeaderlessGroups() {
    return replicas.getStatus().stream().filter(replica -> replica.leaderId().isEmpty()).count();
  }

  NodeStatus getStatus(ResourceUsage resources) {
    var status =
        NodeStatus.newBuilder()
            .setClientAddress(clientAddress.toString())
            .setUptimeSeconds(ManagementFactory.getRuntimeMXBean().getUptime() / 1000)
            .setConnectionCount(connectionCount.getAsInt())
            .setResources(resources)
            .setMaxWireVersion(WireVersions.CURRENT.max())
            .setLoad(jobs.getReport())
            .addAllGateways(gateways.listGateways());
    replicas.getStatus().forEach(replica -> addReplica(status, replica));
    status.addAllWarnings(replicas.listWarnings());
    certificate.flatMap(expiry -> expiry.findWarning(Instant.now())).ifPresent(status::addWarnings);
    reconciler.fillStatus(status);
    lagProbe.getLongestLag().ifPresent(lag -> status.setObservedLagMillis(lag.toMillis()));
    return status.build();
  }

  private void addReplica(NodeStatus.Builder status, ReplicaStatus replica) {
    int partition = replica.groupId() - 1;
    if (replica.role() == ReplicaStatus.Role.LEADER && partition < 0) {
      status.setLeadsSequencer(true);
    } else if (replica.role() == ReplicaStatus.Role.LEADER) {
      status.addLedPartitions(partition);
    }
    status
        .addGroupsBuilder()
        .setGroupId(replica.groupId())
        .setRole(ValueType.formatConstant(replica.role()))
        .setTerm(replica.term())
        .setAppliedIndex(replica.appliedIndex())
        .setWriteCount(partition < 0 ? 0 : transactions.getWriteCount(partition));
  }
}
