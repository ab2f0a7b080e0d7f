package io.listguard.launcher;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.PortRange;
import io.listguard.common.Settings;
import io.listguard.common.SettingsException;
import io.listguard.common.ValueType;
import io.listguard.gateway.GatewaySettings;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Describes a cluster. On a directory that already holds one, only {@link #set} and {@link
 * #addJvmOptions} have an effect.
 */
public final class ClusterBuilder {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int DEFAULT_HOST_PORT = 7400;
  private static final String CA_KEY_FILE = "ca-key.pem";

  private final Path directory;
  private final Map<ProcessRole, List<String>> hosts = new EnumMap<>(ProcessRole.class);
  private final Map<ProcessRole, List<String>> jvmOptions = new EnumMap<>(ProcessRole.class);
  private final SettingOverrides overrides = new SettingOverrides(new HashMap<>());
  private Duration maxLag = Duration.ofSeconds(90);
  private @Nullable Integer basePort;
  private boolean tlsEnabled;

  ClusterBuilder(Path directory) {
    this.directory = directory;
    setIndexNodeCount(3).setStoreNodeCount(2).setGatewayCount(0);
  }

  @CanIgnoreReturnValue
  public ClusterBuilder setIndexNodeCount(int count) {
    return setHosts(ProcessRole.INDEX, Collections.nCopies(count, LOOPBACK));
  }

  @CanIgnoreReturnValue
  public ClusterBuilder setStoreNodeCount(int count) {
    return setHosts(ProcessRole.STORE, Collections.nCopies(count, LOOPBACK));
  }

  @CanIgnoreReturnValue
  public ClusterBuilder setGatewayCount(int count) {
    return setHosts(ProcessRole.GATEWAY, Collections.nCopies(count, LOOPBACK));
  }

  /** Places one process on each host, for {@link #writeHostFiles}. */
  @CanIgnoreReturnValue
  public ClusterBuilder setHosts(ProcessRole role, List<String> hostNames) {
    int minCount = role == ProcessRole.INDEX ? 1 : 0;
    checkRange(
        ValueType.formatConstant(role) + " processes",
        hostNames.size(),
        minCount,
        ClusterPlan.MAX_PER_ROLE);
    hosts.put(role, hostNames.stream().map(ClusterBuilder::parseHost).toList());
    return this;
  }

  private static String parseHost(String text) {
    return ValueType.STRING
        .filter(
            "a host name or IP address without a port",
            host -> InetAddresses.isInetAddress(host) || host.matches("[\\w.-]+"))
        .parse(text);
  }

  /** Uses the 200 ports from {@code port}. By default a local cluster finds a free range. */
  @CanIgnoreReturnValue
  public ClusterBuilder setBasePort(int port) {
    checkRange("base port", port, 1, 65_536 - PortRange.SIZE);
    basePort = port;
    return this;
  }

  private static void checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new SettingsException(
          "cluster", name, "expected " + min + " to " + max + ", got " + value);
    }
  }

  /** Sets every lag of the simulator and the index's lag bound. */
  @CanIgnoreReturnValue
  public ClusterBuilder setMaxLag(Duration lag) {
    maxLag = lag;
    return this;
  }

  /** Gives a local cluster the certificates that {@link #writeHostFiles} always creates. */
  @CanIgnoreReturnValue
  public ClusterBuilder setTlsEnabled(boolean enabled) {
    tlsEnabled = enabled;
    return this;
  }

  /** Sets {@code key} in every process that declares it. */
  @CanIgnoreReturnValue
  public ClusterBuilder set(String key, String value) {
    overrides.values().put(key, value);
    return this;
  }

  @CanIgnoreReturnValue
  public ClusterBuilder set(String processName, String key, String value) {
    return set(processName + ":" + key, value);
  }

  /** Adds options after the defaults, which they override. */
  @CanIgnoreReturnValue
  public ClusterBuilder addJvmOptions(ProcessRole role, String... options) {
    jvmOptions
        .computeIfAbsent(role, unused -> new ArrayList<>(role.getDefaultJvmOptions()))
        .addAll(List.of(options));
    return this;
  }

  /** Starts the cluster and waits until it serves requests. */
  public LocalCluster start() throws IOException {
    try (FileChannel unused = lockDirectory()) {
      LocalCluster cluster = create();
      try {
        cluster.start();
      } catch (IOException | RuntimeException e) {
        cluster.abortStart();
        throw e;
      }
      return cluster;
    }
  }

  private FileChannel lockDirectory() throws IOException {
    Path file = Files.createDirectories(directory).resolve(".lock");
    var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** Writes the files of a local cluster, and starts nothing. */
  public LocalCluster create() throws IOException {
    if (LocalCluster.exists(directory)) {
      LocalCluster cluster = LocalCluster.open(directory);
      Map<ClusterProcess, Settings> stored = new LinkedHashMap<>();
      for (ClusterProcess process : cluster.getProcesses()) {
        stored.put(process, process.getSettings());
      }
      writeFiles(applyOverrides(stored));
      return cluster;
    }
    var resources = Closer.create();
    try {
      int port =
          basePort != null
              ? basePort
              : resources.register(PortRange.reserveFreeRange()).getBasePort();
      Map<ClusterProcess, Settings> settings = applyOverrides(createPlan(port).createSettings());
      // Once written, the ports would be kept by a second attempt with another base port.
      for (var entry : settings.entrySet()) {
        entry.getKey().checkPortsFree(entry.getValue());
      }
      if (tlsEnabled) {
        addCertificates(settings);
      }
      writeFiles(settings);
      return new LocalCluster(directory, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /**
   * Writes, for each process of a new cluster, a directory to copy to its host. Index nodes and
   * gateways get TLS certificates, unless {@code tls.certificate} is set.
   *
   * @return the host of each process
   */
  public Map<ClusterProcess, String> writeHostFiles() throws IOException {
    if (LocalCluster.exists(directory)) {
      throw new FileAlreadyExistsException(directory.toString(), null, "already holds a cluster");
    }
    ClusterPlan plan = createPlan(basePort == null ? DEFAULT_HOST_PORT : basePort);
    Map<ClusterProcess, Settings> settings = applyOverrides(plan.createSettings());
    Map<ClusterProcess, String> processHosts = addCertificates(settings);
    writeFiles(settings);
    return processHosts;
  }

  /**
   * Writes the directory of one more index node of an existing cluster. It gets the next id, and
   * otherwise the settings of the last node, apart from its addresses and zone.
   */
  public ClusterProcess writeNodeFiles(String hostName) throws IOException {
    String host = parseHost(hostName);
    List<ClusterProcess> nodes = LocalCluster.open(directory).getProcesses(ProcessRole.INDEX);
    ClusterProcess lastNode = nodes.get(nodes.size() - 1);
    int nodeId = lastNode.getIndex() + 1;
    checkRange("node id", nodeId, 1, ClusterPlan.MAX_PER_ROLE - 1);
    var process = new ClusterProcess(directory.toRealPath(), ProcessRole.INDEX, nodeId);
    Settings template = lastNode.getSettings();
    Settings settings =
        ClusterPlan.deriveNodeSettings(
            template, nodeId, host, basePort == null ? DEFAULT_HOST_PORT : basePort);
    settings = requireNonNull(applyOverrides(Map.of(process, settings)).get(process));
    Optional<Path> caCertificate = template.get(TlsSettings.CA_CERTIFICATE);
    if (caCertificate.isPresent() && settings.get(TlsSettings.CERTIFICATE).isEmpty()) {
      var authority = new CertificateAuthority(caCertificate.get(), directory.resolve(CA_KEY_FILE));
      settings = addCertificate(authority, host, process, settings);
    }
    writeFiles(Map.of(process, settings));
    return process;
  }

  /** Updates {@code settings}, and returns the host of each process. */
  @CanIgnoreReturnValue
  private Map<ClusterProcess, String> addCertificates(Map<ClusterProcess, Settings> settings)
      throws IOException {
    var authority = new CertificateAuthority();
    Map<ClusterProcess, String> processHosts = new LinkedHashMap<>();
    for (var entry : settings.entrySet()) {
      ClusterProcess process = entry.getKey();
      String host = getHost(process);
      processHosts.put(process, host);
      if (process.getRole() != ProcessRole.STORE
          && entry.getValue().get(TlsSettings.CERTIFICATE).isEmpty()) {
        entry.setValue(addCertificate(authority, host, process, entry.getValue()));
      }
    }
    return processHosts;
  }

  private String getHost(ClusterProcess process) {
    return hosts.getOrDefault(process.getRole(), List.of()).get(process.getIndex());
  }

  private Settings addCertificate(
      CertificateAuthority authority, String host, ClusterProcess process, Settings settings)
      throws IOException {
    CertificateAuthority.Identity identity =
        authority.issueIdentity(
            process.getRole() == ProcessRole.INDEX
                ? List.of(host, NodeSettings.getAdvertisedAddress(settings).getHost())
                : List.of(host));
    PrivateFiles.writeText(directory.resolve(CA_KEY_FILE), authority.getIdentity().privateKey());
    PrivateFiles.writeText(
        process.getDirectory().resolve("ca.pem"), authority.getIdentity().certificate());
    PrivateFiles.writeText(
        process.getDirectory().resolve("certificate.pem"), identity.certificate());
    PrivateFiles.writeText(process.getDirectory().resolve("key.pem"), identity.privateKey());
    return settings
        .with(TlsSettings.CA_CERTIFICATE, "ca.pem")
        .with(TlsSettings.CERTIFICATE, "certificate.pem")
        .with(TlsSettings.PRIVATE_KEY, "key.pem");
  }

  private ClusterPlan createPlan(int port) throws IOException {
    return new ClusterPlan(Files.createDirectories(directory).toRealPath(), hosts, port, maxLag);
  }

  private Map<ClusterProcess, Settings> applyOverrides(Map<ClusterProcess, Settings> settings) {
    overrides.checkKeys(settings.keySet());
    settings.forEach(
        (process, base) -> {
          String secret = overrides.selectValues(process).get(NodeSettings.SECRET.key());
          if (secret != null && process.getRole() == ProcessRole.INDEX) {
            overrideGatewayTokens(settings, base, base.with(NodeSettings.SECRET, secret));
          }
        });
    Map<ClusterProcess, Settings> result = new LinkedHashMap<>(settings);
    result.replaceAll((process, base) -> base.withAll(overrides.selectValues(process)));
    result.forEach((process, values) -> values.validate(process.getRole().getDeclarations()));
    return result;
  }

  /** Signs each generated {@code gateway.token} again, with the secret of {@code newNode}. */
  private void overrideGatewayTokens(
      Map<ClusterProcess, Settings> settings, Settings oldNode, Settings newNode) {
    String oldToken = ClusterPlan.createGatewayToken(oldNode.get(NodeSettings.SECRET));
    String newToken = ClusterPlan.createGatewayToken(newNode.get(NodeSettings.SECRET));
    settings.forEach(
        (process, base) -> {
          if (process.getRole() == ProcessRole.GATEWAY
              && base.get(GatewaySettings.TOKEN).equals(oldToken)
              && !overrides.selectValues(process).containsKey(GatewaySettings.TOKEN.key())) {
            set(process.getName(), GatewaySettings.TOKEN.key(), newToken);
          }
        });
  }

  private void writeFiles(Map<ClusterProcess, Settings> settings) throws IOException {
    boolean isNewCluster = !LocalCluster.exists(directory);
    for (var entry : settings.entrySet()) {
      ClusterProcess process = entry.getKey();
      ProcessRole role = process.getRole();
      boolean isNew = isNewCluster || !Files.exists(process.getSettingsFile());
      Files.createDirectories(process.getDataDirectory());
      if (isNew || !overrides.selectValues(process).isEmpty()) {
        PrivateFiles.writeText(process.getSettingsFile(), entry.getValue().toPropertiesText());
      }
      if (isNewCluster && role == ProcessRole.GATEWAY) {
        Files.writeString(process.getHostFile(), getHost(process) + "\n");
      }
      if (isNew || jvmOptions.containsKey(role)) {
        Files.write(
            process.getJvmOptionsFile(),
            jvmOptions.getOrDefault(role, role.getDefaultJvmOptions()));
      }
    }
    ClientFiles.writeFiles(directory.toRealPath(), LocalCluster.open(directory).getProcesses());
  }
}
