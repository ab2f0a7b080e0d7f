import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.client.*;
import io.listguard.client.listing.ListOptions;
import io.listguard.launcher.LocalCluster;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.simulator.SimulatorControl;
import java.net.*;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Executors;
import java.util.stream.*;

/** Reads lines of URL-encoded, tab-separated ID, OPERATION and arguments. Prints ID, STATUS and results. */
public class ClientBridge {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static ListGuardClient client;
  private static SimulatorControl simulator;
  private static final List<ListGuardClient> NODE_CLIENTS = new ArrayList<>(), PROBE_CLIENTS = new ArrayList<>();
  private static final Map<String, ListGuardOutputStream> STREAMS = new java.util.concurrent.ConcurrentHashMap<>();

  public static void main(String[] arguments) throws Exception {
    client = arguments.length == 1 ? ListGuardClient.fromEnvironment() : ListGuardClient.builder().environment(System.getenv()).timeout(Duration.ofSeconds(Long.parseLong(arguments[1]))).storeTimeout(Duration.ofSeconds(30)).build();
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    if (System.getenv("EXTERNAL_STORE") == null) simulator = cluster.connectSimulator();
    for (String endpoint : System.getenv("LISTGUARD_ENDPOINTS").split(","))
      NODE_CLIENTS.add(ListGuardClient.builder().environment(System.getenv()).fixedEndpoints(endpoint).storeTimeout(Duration.ofSeconds(25)).build());
    for (String endpoint : System.getenv("LISTGUARD_ENDPOINTS").split(","))
      PROBE_CLIENTS.add(ListGuardClient.builder().environment(System.getenv()).fixedEndpoints(endpoint).timeout(Duration.ofMillis(800)).build());
    cluster.detach();
    var executor = Executors.newCachedThreadPool();
    for (var input = new Scanner(System.in); input.hasNextLine(); ) {
      List<String> fields = Stream.of(input.nextLine().split("\t", -1)).map(field -> URLDecoder.decode(field, UTF_8)).toList();
      executor.execute(() -> {
        List<String> reply = new ArrayList<>(List.of(fields.get(0), "OK"));
        try {
          runOperation(fields.get(1), fields.subList(2, fields.size()), reply);
        } catch (Exception e) {
          reply = List.of(fields.get(0), e instanceof NotAppliedException refusal ? refusal.getCode().toString() : "UNKNOWN", e.toString());
        }
        System.out.println(reply.stream().map(field -> URLEncoder.encode(field, UTF_8)).collect(Collectors.joining("\t")));
      });
    }
    System.exit(0);
  }

  private static void runOperation(String operation, List<String> arguments, List<String> reply) throws Exception {
    String path = arguments.get(0);
    switch (operation) {
      case "mkdir" -> client.createDirectory(path);
      case "delete" -> client.delete(path, DeleteMode.valueOf(arguments.get(1)));
      case "delete_object" -> client.deleteObjectAsync(path).get();
      case "rename" -> client.rename(path, arguments.get(1), true);
      case "batch" -> {
        var batch = new Batch();
        for (int i = 0; i < arguments.size(); i += 2) {
          if (arguments.get(i + 1).isEmpty()) batch.delete(arguments.get(i), DeleteMode.RECURSIVE);
          else batch.rename(arguments.get(i), arguments.get(i + 1), true);
        }
        client.apply(batch);
      }
      case "put" -> client.put(path, arguments.get(1).repeat(Integer.parseInt(arguments.get(2))).getBytes(UTF_8),
          arguments.get(3).isEmpty() ? CreateOptions.OVERWRITE : CreateOptions.OVERWRITE.withUserMetadata(Map.of("label", arguments.get(3))));
      case "get" -> reply.add(HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(client.get(path))));
      case "unhedged_delete" -> NODE_CLIENTS.get(0).delete(path, DeleteMode.valueOf(arguments.get(1)));
      case "unhedged_rename" -> NODE_CLIENTS.get(0).rename(path, arguments.get(1), true);
      case "read" -> reply.add(new String(NODE_CLIENTS.get(new Random().nextInt(NODE_CLIENTS.size())).get(path), UTF_8));
      case "read_any_node" -> reply.add(new String(client.get(path), UTF_8));
      case "node_get" -> reply.add(HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(NODE_CLIENTS.get(new Random().nextInt(NODE_CLIENTS.size())).get(path))));
      case "probe" -> PROBE_CLIENTS.get(Integer.parseInt(arguments.get(1))).createDirectory(path);
      case "open_stream" -> {
        STREAMS.put(path, client.create(path, CreateOptions.OVERWRITE));
        STREAMS.get(path).write(1);
      }
      case "close_stream" -> STREAMS.remove(path).close();
      case "list_page" -> {
        var options = (arguments.get(1).equals("recursive") ? ListOptions.RECURSIVE : ListOptions.CHILDREN).withEtags()
            .withPageSize(Integer.parseInt(arguments.get(2))).withContinuationToken(arguments.get(3).isEmpty() ? null : arguments.get(3));
        var page = NODE_CLIENTS.get(new Random().nextInt(NODE_CLIENTS.size())).listPage(path, options);
        reply.add(Objects.requireNonNullElse(page.getContinuationToken(), ""));
        page.forEach(entry -> reply.addAll(List.of(entry.toKey(), entry.etag())));
      }
      case "lookup" -> reply.add(client.lookup(path).etag());
      case "list" -> client.list(path, ListOptions.RECURSIVE.withEtags().withPageSize(Integer.parseInt(arguments.get(1))))
          .forEach(entry -> reply.addAll(List.of(entry.toKey(), entry.etag())));
      case "explain" -> reply.add("" + client.sendOverlay(OverlayRequest.newBuilder().setExplain(path).setIndexOnly(true).build(), TIMEOUT).getExplanation().getIndexState());
      case "import" -> client.sendOverlay(OverlayRequest.newBuilder().setStartImport(path).build(), TIMEOUT);
      case "get_backlog" -> {
        var backlog = client.sendOverlay(OverlayRequest.newBuilder().setGetBacklog(path).build(), TIMEOUT).getBacklog();
        reply.addAll(List.of("" + backlog.getPendingCount(), "" + backlog.getProblemCount(), backlog.toString()));
      }
      case "list_truth" -> simulator.listTruth(path).forEach(object -> reply.addAll(List.of(object.key(), object.etag())));
      case "configure" -> simulator.configure(arguments.stream().collect(Collectors.toMap(text -> "simulator." + text.split("=")[0], text -> text.split("=")[1])));
      default -> throw new IllegalArgumentException("Unknown operation " + operation);
    }
  }
}
