import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Scanner;

/**
 * Makes the Java client calls that S3 lacks. Reads lines of ID, OPERATION and paths, separated by
 * tabs, and prints ID and OK, a query's answer, UNKNOWN or the code of a call that was not applied.
 */
public class ClientBridge {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  public static void main(String[] arguments) {
    ListGuardClient client = ListGuardClient.fromEnvironment();
    for (var input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] fields = input.nextLine().split("\t");
      new Thread(() -> System.out.println(fields[0] + "\t" + getOutcome(client, fields))).start();
    }
    System.exit(0);
  }

  private static String getOutcome(ListGuardClient client, String[] fields) {
    try {
      String path = fields[2];
      switch (fields[1]) {
        case "mkdir" -> client.createDirectories(path);
        case "rmdir" -> client.delete(path, DeleteMode.EMPTY_DIRECTORY);
        case "delete_tree" -> client.delete(path, DeleteMode.RECURSIVE);
        case "move" -> client.rename(path, fields[3], /* overwrite= */ true);
        case "import" ->
            client.sendOverlay(OverlayRequest.newBuilder().setStartImport(path).build(), TIMEOUT);
        case "is_converged" -> {
          var request = OverlayRequest.newBuilder().setGetBacklog(path).build();
          return client.sendOverlay(request, TIMEOUT).getBacklog().getConverged() ? "OK" : "PENDING";
        }
        case "get_problems" -> {
          var request = OverlayRequest.newBuilder().setGetBacklog(path).build();
          return String.join(" ", client.sendOverlay(request, TIMEOUT).getBacklog().getProblemsList());
        }
        default -> throw new IllegalArgumentException("Unknown operation " + fields[1]);
      }
      return "OK";
    } catch (NotAppliedException e) {
      return e.getCode().toString();
    } catch (IOException e) {
      return "UNKNOWN";
    }
  }
}
