import io.listguard.client.*;
import java.io.IOException;
import java.util.*;

/** Opens a producer's files, deletes each, and reads it well within the lag bound. */
public class OpenAdoptedFileAfterDelete {
  public static void main(String[] arguments) throws Exception {
    try (ListGuardClient client = ListGuardClient.fromEnvironment()) {
      int failureCount = 0;
      for (int index = 0; index < 8; index++) {
        String path = arguments[0] + "/part-" + index;
        ListGuardInputStream input = client.open(path);
        long startMillis = System.currentTimeMillis();
        if ("1".equals(System.getenv("CONTROL"))) {
          client.put(path, new byte[1], CreateOptions.OVERWRITE);
        } else {
          client.delete(path, DeleteMode.FILE);
        }
        Thread.sleep(Math.max(0, startMillis + 3000 - System.currentTimeMillis()));
        String result;
        try {
          result = input.readAllBytes().length + " bytes";
        } catch (IOException e) {
          result = e.toString();
          failureCount += System.currentTimeMillis() - startMillis < 5000 ? 1 : 0;
        }
        System.out.println((System.currentTimeMillis() - startMillis) + " ms after the release: " + result);
      }
      System.out.println("RESULT: " + (failureCount == 0 ? "pass" : "fail"));
    }
  }
}
