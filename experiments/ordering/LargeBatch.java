import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Times batches that rename 100,000 files between 100 pairs of directories and back (journal/150).
 * Arguments: the batch count, the delay between batches in seconds, and optionally a shell command
 * to run after the first batch, such as one that moves the servers to one core.
 */
public final class LargeBatch {
  private static final int DIRECTORY_COUNT = 100;
  private static final int FILES_PER_DIRECTORY = 1000;

  public static void main(String[] arguments) throws Exception {
    try (ListGuardClient client = ListGuardClient.fromEnvironment()) {
      for (int directory = 0; directory < DIRECTORY_COUNT; directory++) {
        String source = getDirectory(0, directory);
        client.createDirectories(source);
        client.createDirectories(getDirectory(1, directory));
        client.createDirectories(getDirectory(2, directory));
        IntStream.range(0, FILES_PER_DIRECTORY)
            .mapToObj(
                file ->
                    client.putAsync(source + "/part-" + file, new byte[0], CreateOptions.OVERWRITE))
            .toList()
            .forEach(CompletableFuture::join);
      }
      for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
        Thread.sleep(round == 0 ? 0 : 1000 * Long.parseLong(arguments[1]));
        if (round == 1 && arguments.length > 2) {
          new ProcessBuilder("bash", "-c", arguments[2]).inheritIO().start().waitFor();
        }
        timeBatch(client, round);
      }
    }
  }

  private static void timeBatch(ListGuardClient client, int round) throws ListGuardException {
    var batch = new Batch();
    for (int directory = 0; directory < DIRECTORY_COUNT; directory++) {
      for (int file = 0; file < FILES_PER_DIRECTORY; file++) {
        batch.rename(
            getDirectory(round, directory) + "/part-" + file,
            getDirectory(round + 1, directory) + "/part-" + file,
            /* overwrite= */ false);
      }
    }
    long startNanos = System.nanoTime();
    try {
      client.apply(batch);
    } finally {
      System.out.printf("batch %d: %.1f s%n", round, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private static String getDirectory(int round, int directory) {
    return (round == 0 ? "/batch/_temporary/" : "/batch/side-" + round % 2 + "/") + directory;
  }
}
