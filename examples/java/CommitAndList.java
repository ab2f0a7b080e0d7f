import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.io.OutputStream;

/** Writes a job's files, commits them with one rename, reads them back and deletes them. */
public class CommitAndList {
  public static void main(String[] arguments) throws IOException {
    try (ListGuardClient client = ListGuardClient.fromEnvironment()) {
      client.createDirectory("/java-example");
      client.createDirectory("/java-example/_temporary");
      for (int task = 0; task < 3; task++) {
        String path = "/java-example/_temporary/part-" + task;
        try (OutputStream output = client.create(path, CreateOptions.EXCLUSIVE)) {
          output.write(("rows of task " + task).getBytes(UTF_8));
        }
      }

      client.rename("/java-example/_temporary", "/java-example/report");

      for (ListingEntry entry : client.list("/java-example/report")) {
        byte[] content = client.get("/java-example/report/" + entry.name());
        System.out.println(entry.name() + ": " + new String(content, UTF_8));
      }
      client.delete("/java-example", DeleteMode.RECURSIVE);
    }
  }
}
