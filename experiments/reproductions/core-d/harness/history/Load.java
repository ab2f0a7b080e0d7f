import io.listguard.client.*;
import io.listguard.launcher.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.BiPredicate;

/** Starts a cluster, runs rounds and faults on it, and writes one record for each round. */
public final class Load {
  static final ExecutorService THREADS = Executors.newCachedThreadPool();
  static final long START_NANOS = System.nanoTime();
  static final List<ListGuardClient> clients = new ArrayList<>();
  static final List<S3Client> gateways = new ArrayList<>();
  static final int lagMillis = Integer.parseInt(getVariable("LAG_MILLIS", "1000")), basePort = Integer.parseInt(getVariable("BASE_PORT", "7400"));
  static final int readPauseMillis = Integer.parseInt(getVariable("READ_PAUSE_MILLIS", "600"));
  static final int burstPercent = Integer.parseInt(getVariable("BURST_PERCENT", "20"));
  static volatile long deadline;
  /** If set, membership_load.py has started the cluster, and ends the load by writing the members' addresses to the file {@code endpoints}. */
  static final boolean hasExternalFaults = System.getenv("EXTERNAL_FAULTS") != null;
  static final boolean usesMinio = System.getenv("EXTERNAL_STORE") != null;
  static S3Client store;
  static LocalCluster cluster;
  static Path outputDirectory;
  static volatile BiPredicate<Integer, Integer> blockedLinks = (sender, receiver) -> false;

  static String getVariable(String name, String defaultValue) { return System.getenv().getOrDefault(name, defaultValue); }
  static long getTime() { return (System.nanoTime() - START_NANOS) / 1000; }

  static int runCommand(List<String> arguments) throws Exception {
    var command = new ArrayList<>(List.of(System.getenv("LISTGUARD")));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).inheritIO();
    if (cluster != null) builder.environment().putAll(cluster.getEnvironment());
    if (hasExternalFaults) builder.environment().put("LISTGUARD_ENDPOINTS", Files.readString(outputDirectory.resolve("endpoints")));
    return builder.start().waitFor();
  }

  static void startProxy(int sender, int receiver) throws IOException {
    var listener = new ServerSocket(basePort + 180 + 3 * sender + receiver, 100, InetAddress.getLoopbackAddress());
    THREADS.submit(() -> {
      while (true) {
        Socket accepted = listener.accept();
        THREADS.submit(() -> {
          try (accepted; var target = new Socket(InetAddress.getLoopbackAddress(), basePort + 3 * receiver + 1)) {
            THREADS.submit(() -> copyBytes(target, accepted, receiver, sender));
            return copyBytes(accepted, target, sender, receiver);
          }
        });
      }
    });
  }

  static Object copyBytes(Socket source, Socket destination, int sender, int receiver) throws Exception {
    try (source; destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[65536];
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        while (blockedLinks.test(sender, receiver)) Thread.sleep(20);
        destination.getOutputStream().write(buffer, 0, count);
      }
      return null;
    }
  }

  static void injectFault(String fault) throws Exception {
    var nodes = new ArrayList<>(cluster.getProcesses().stream().filter(process -> process.getName().startsWith("index")).toList());
    Collections.shuffle(nodes);
    int target = Round.randomInt(3);
    List<ClusterProcess> selected = fault.equals("kill-gateway") ? List.of(cluster.getProcess("gateway-" + Round.randomInt(2)))
        : fault.equals("kill-store") ? List.of(cluster.getProcess("store-" + Round.randomInt(2)))
        : nodes.subList(0, fault.endsWith("-all") ? nodes.size() : fault.endsWith("-pair") ? 2 : 1);
    List<String> rates = fault.equals("store-outage") ? List.of("error") : fault.equals("store-errors") ? List.of("throttle", "error", "lost-reply", "late-request", "delete-failure") : List.of();
    for (var process : selected) if (fault.startsWith("kill")) process.kill(); else if (fault.startsWith("pause")) process.pause(); else if (fault.equals("stop")) process.stop();
    if (fault.equals("partition")) blockedLinks = (sender, receiver) -> sender == target || receiver == target;
    if (fault.equals("one-way-partition")) blockedLinks = (sender, receiver) -> receiver == target;
    if (fault.equals("partial-partition")) blockedLinks = (sender, receiver) -> sender != target && receiver != target;
    if (fault.equals("total-partition")) blockedLinks = (sender, receiver) -> true;
    setStoreRates(rates, fault.equals("store-outage") ? "1" : "0.05");
    Thread.sleep(300);
    long start = getTime();
    Thread.sleep(1500 + Round.randomInt(7000));
    long end = getTime();
    blockedLinks = (sender, receiver) -> false;
    setStoreRates(rates, "0");
    if (fault.startsWith("pause")) for (var process : selected) process.resume();
    if (fault.startsWith("kill") || fault.equals("stop")) cluster.startProcesses(selected);
    Files.writeString(outputDirectory.resolve("faults.log"), Round.GSON.toJson(Round.toMap("fault", fault, "start", start, "end", end, "processes", selected.toString(),
        "no_quorum", nodes.size() == 3 && (selected.size() > 1 || fault.equals("total-partition")))) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  static void setStoreRates(List<String> rates, String value) throws IOException {
    for (String rate : rates) try (var control = cluster.connectSimulator()) { control.configure(Map.of("simulator." + rate + "-rate", value)); }
  }

  static void recordViolation(String text) throws IOException {
    Files.writeString(outputDirectory.resolve("violations.log"), Round.GSON.toJson(text) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  static void compareReplicas() throws Exception {
    int partitionCount = Integer.parseInt(Files.readString(outputDirectory.resolve("cluster/index-0/index-0.properties")).replaceAll("(?s).*cluster.partitions=(\\d+).*", "$1"));
    for (int groupId = 0; groupId <= partitionCount; groupId++) {
      var request = io.listguard.protocol.wire.AdminRequest.newBuilder().setCompareReplicasGroupId(groupId).build();
      var checksums = clients.get(3).sendAdminAsync(request, Duration.ofSeconds(60)).join().getGroupChecksums().getChecksumsByNodeMap();
      if (checksums.size() != 3 || Set.copyOf(checksums.values()).size() != 1) recordViolation("The checksums of group " + groupId + " are " + checksums);
    }
  }

  public static void main(String[] arguments) throws Exception {
    try { runLoad(arguments); } catch (Throwable e) { e.printStackTrace(); System.exit(2); }
    System.exit(0);
  }

  static void runLoad(String[] arguments) throws Exception {
    outputDirectory = Path.of(arguments[0]);
    var faults = Arrays.stream(getVariable("FAULTS", "").split(",")).filter(name -> !name.isEmpty()).toList();
    var kinds = List.of(getVariable("KINDS", "authoritative,merged").split(","));
    var start = new ArrayList<>(List.of("cluster", "start", "--directory", outputDirectory + "/cluster", "--base-port", "" + basePort, "--max-lag", lagMillis + "ms", "--gateways", "2"));
    start.addAll(List.of(arguments).subList(1, arguments.length));
    if (faults.stream().anyMatch(name -> name.contains("partition")))
      for (int sender = 0; sender < 3; sender++) {
        var peers = new StringJoiner(",");
        for (int receiver = 0; receiver < 3; receiver++) {
          if (receiver != sender) startProxy(sender, receiver);
          peers.add(receiver + "=127.0.0.1:" + (basePort + (receiver == sender ? 3 * sender + 1 : 180 + 3 * sender + receiver)));
        }
        start.addAll(List.of("--set", "index-" + sender + ":cluster.peers=" + peers));
      }
    if (!hasExternalFaults && runCommand(start) != 0) throw new IllegalStateException("cluster start failed");
    cluster = LocalCluster.open(outputDirectory.resolve("cluster"));
    var environment = cluster.getEnvironment();
    String[] endpoints = environment.get("LISTGUARD_ENDPOINTS").split(",");
    for (int i = 0; i < 5; i++) {
      var builder = ListGuardClient.builder().environment(environment).storeTimeout(Duration.ofSeconds(20));
      clients.add((i < 3 && !hasExternalFaults ? builder.fixedEndpoints(endpoints[i]).timeout(Duration.ofSeconds(5)) : builder).build());
    }
    for (int i = 0; i < 2; i++) gateways.add(new S3Client("http://127.0.0.1:" + (basePort + 165 + i), environment));
    store = new S3Client(environment.get("LISTGUARD_STORE_ENDPOINT"), environment);
    System.out.println("Time 0 of the record is " + java.time.Instant.now().minusNanos(getTime() * 1000));
    deadline = getTime() + Long.parseLong(getVariable("DURATION_SECONDS", "120")) * 1_000_000;
    var rounds = new ConcurrentLinkedQueue<Round>();
    var roundCount = new AtomicInteger();
    var workers = new ArrayList<Future<?>>();
    for (int i = Integer.parseInt(getVariable("WORKERS", "6")); i > 0; i--) workers.add(THREADS.submit(() -> {
      while (getTime() < deadline) {
        var round = new Round("r%04d".formatted(roundCount.incrementAndGet()), Round.pick(kinds));
        try { round.runCalls(15 + Round.randomInt(25)); rounds.add(round); }
        catch (Exception e) { System.out.println(round.root + " was not set up: " + e); Thread.sleep(1500); }
      }
      return null;
    }));
    // Clients with a short timeout and one node each, whose calls start and end within a fault.
    var probe = new Round("r0000", "authoritative");
    while (!probe.record(Round.toMap("op", "import"), call -> { clients.get(3).createDirectories("/r0000"); return null; }).get("status").equals("ok")) Thread.sleep(500);
    probe.seedFile("zz-keep", false);
    rounds.add(probe);
    for (String endpoint : hasExternalFaults ? new String[0] : endpoints) workers.add(THREADS.submit(() -> {
      var client = ListGuardClient.builder().environment(environment).fixedEndpoints(endpoint).timeout(Duration.ofMillis(800)).build();
      while (getTime() < deadline) {
        String path = "interval-" + getTime() / 40_000_000;
        probe.record(Round.toMap("op", "mkdir", "path", path), call -> { client.createDirectory(probe.toPath(path)); return null; });
        probe.lookUp(client, path);
        probe.listJava(client, "", false, false, "", "", 0, false);
        Thread.sleep(400);
      }
      return null;
    }));
    while (!faults.isEmpty() && getTime() < deadline) { Thread.sleep(4000 + Round.randomInt(6000)); injectFault(Round.pick(faults)); }
    while (hasExternalFaults && !Files.exists(outputDirectory.resolve("endpoints"))) Thread.sleep(500);
    if (hasExternalFaults) deadline = 0;
    for (var worker : workers) worker.get();
    int status = runCommand(List.of("await-converged", "--timeout", getVariable("CONVERGENCE_TIMEOUT", "100s"), "/"));
    int fsckStatus = runCommand(List.of("fsck", "/"));
    System.out.println("await-converged exited with " + status + ", fsck with " + fsckStatus);
    if (status != 0 || fsckStatus != 0) recordViolation("await-converged exited with " + status + ", and fsck with " + fsckStatus);
    compareReplicas();
    Thread.sleep(lagMillis);
    var finalReads = Executors.newFixedThreadPool(6);
    for (var result : finalReads.invokeAll(rounds.stream().<Callable<Object>>map(round -> () -> { round.readFinalState(true); return null; }).toList())) result.get();
    runCommand(List.of("status"));
  }
}
