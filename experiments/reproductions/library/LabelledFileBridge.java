import io.listguard.client.*;
import io.listguard.client.listing.*;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;

/**
 * Makes Java client calls, with release 0.1.0 or a later one. Reads lines of ID, OPERATION and
 * arguments, separated by tabs. Prints ID and OK with the result, UNKNOWN, or an error code.
 */
public class LabelledFileBridge {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  public static void main(String[] arguments) {
    ListGuardClient client = ListGuardClient.fromEnvironment();
    for (var input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] fields = input.nextLine().split("\t", -1);
      new Thread(() -> System.out.println(fields[0] + "\t" + runCall(client, fields))).start();
    }
    System.exit(0);
  }

  private static String runCall(ListGuardClient client, String[] fields) {
    try {
      String path = fields[2];
      var result = new StringBuilder("OK");
      switch (fields[1]) {
        case "mkdir" -> client.createDirectories(path);
        case "rmdir" -> client.delete(path, DeleteMode.EMPTY_DIRECTORY);
        case "delete" -> client.delete(path, DeleteMode.RECURSIVE);
        case "rename" -> client.rename(path, fields[3], /* overwrite= */ true);
        case "put" ->
            client.put(path, fields[3].getBytes(StandardCharsets.UTF_8),
                CreateOptions.OVERWRITE.withParents().withUserMetadata(Map.of("label", fields[4])));
        case "batch" -> {
          var batch = new Batch();
          for (int index = 2; index < fields.length; index += 2) {
            batch.rename(fields[index], fields[index + 1], /* overwrite= */ false);
          }
          client.apply(batch);
        }
        case "import" ->
            client.sendOverlay(OverlayRequest.newBuilder().setStartImport(path).build(), TIMEOUT);
        case "list" -> {
          for (var entry : client.list(path, ListOptions.RECURSIVE)) {
            result.append('\t').append(entry.toKey());
          }
        }
        default -> throw new IllegalArgumentException("Unknown operation " + fields[1]);
      }
      return result.toString();
    } catch (NotAppliedException e) {
      return e.getCode() + "\t" + e.getMessage();
    } catch (IOException | RuntimeException e) {
      return "UNKNOWN\t" + e;
    }
  }
}
