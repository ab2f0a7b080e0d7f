import io.listguard.client.*;
import java.io.OutputStream;
import java.util.*;
import java.util.concurrent.*;

/** Closes streams at several delays after their directory was renamed or deleted. Every close must fail, except in the case "emptied". */
public class LateStreams {
  public static void main(String[] arguments) throws Exception {
    ListGuardClient writer = ListGuardClient.fromEnvironment(), client = ListGuardClient.fromEnvironment();
    String root = "/late" + System.nanoTime();
    int[] delays = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    List<Thread> threads = new ArrayList<>();
    for (String kind : "emptied rename_emptied rename_rmdir rename_split split_rename delete_rmdir delete_emptied replace rmdir rename_mkdir batch rename_file_rmdir top_rename".split(" ")) {
      var thread = new Thread(() -> {
        try {
          String base = kind.equals("top_rename") ? root + "top" : root + "/" + kind, outer = base + "/a", inner = outer + "/b";
          client.createDirectories(inner);
          client.createDirectories(base + "/other");
          if (kind.equals("split_rename")) fillDirectory(client, outer);
          List<OutputStream> streams = new ArrayList<>();
          for (int delay : delays) {
            streams.add(writer.create(inner + "/late" + delay, CreateOptions.EXCLUSIVE.withParents()));
            streams.get(streams.size() - 1).write(1);
          }
          if (!kind.equals("replace") && !kind.equals("rmdir")) client.put(inner + "/file", new byte[1], CreateOptions.EXCLUSIVE);
          if (kind.equals("emptied")) {
            client.delete(inner + "/file", DeleteMode.FILE);
            client.deleteEmptiedDirectoryAsync(inner, List.of("file")).get();
          } else if (kind.equals("replace")) client.rename(base + "/other", inner, true);
          else if (kind.equals("rmdir")) client.delete(inner, DeleteMode.EMPTY_DIRECTORY);
          else if (kind.equals("batch")) client.apply(new Batch().rename(inner, base + "/final", false).delete(base + "/other", DeleteMode.RECURSIVE));
          else if (kind.equals("top_rename")) client.rename(base, base + "-final");
          else if (kind.startsWith("delete")) client.delete(inner, DeleteMode.RECURSIVE);
          else client.rename(inner, base + "/final");
          if (kind.equals("rename_file_rmdir")) {
            client.put(inner, new byte[0], CreateOptions.EXCLUSIVE);
            client.delete(inner, DeleteMode.FILE);
          }
          if (kind.endsWith("emptied")) client.deleteEmptiedDirectoryAsync(outer, List.of("b")).get();
          if (kind.endsWith("_rmdir")) client.delete(outer, DeleteMode.EMPTY_DIRECTORY);
          if (kind.equals("rename_mkdir")) client.createDirectory(inner);
          if (kind.equals("rename_split")) fillDirectory(client, outer);
          var results = new StringBuilder(kind);
          for (int index = 0; index < delays.length; index++) {
            Thread.sleep(1000L * (delays[index] - (index == 0 ? 0 : delays[index - 1])));
            try {
              streams.get(index).close();
              results.append(" " + delays[index] + ":COMMITTED");
            } catch (ListGuardException e) {
              results.append(" " + delays[index] + ":" + e.getCode());
            }
          }
          System.out.println(results);
        } catch (Exception e) {
          System.out.println(kind + " " + e);
        }
      });
      thread.start();
      threads.add(thread);
    }
    for (Thread thread : threads) thread.join();
    System.exit(0);
  }

  static void fillDirectory(ListGuardClient client, String directory) throws Exception {
    for (int group = 0; group < 25; group++) {
      List<CompletableFuture<?>> puts = new ArrayList<>();
      for (int index = 0; index < 100; index++) puts.add(client.putAsync(directory + "/f" + group + "-" + index, new byte[0], CreateOptions.OVERWRITE));
      for (var put : puts) put.get();
    }
  }
}
