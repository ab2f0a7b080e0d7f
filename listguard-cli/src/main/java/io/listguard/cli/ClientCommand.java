package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;

/** A command for the cluster that the environment names. An exception gives its exit status. */
abstract class ClientCommand implements Callable<Integer> {
  static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(9);

  abstract void run(ListGuardClient client, Output output) throws IOException;

  ListGuardClient createClient() throws IOException {
    return ListGuardClient.fromEnvironment();
  }

  @Override
  public final Integer call() throws IOException {
    try (var client = createClient();
        var output = new Output()) {
      run(client, output);
    }
    return 0;
  }
}
