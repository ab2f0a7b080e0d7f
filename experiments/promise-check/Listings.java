import io.listguard.client.*;
import io.listguard.client.listing.ListOptions;
import java.io.IOException;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Each table has one writer, which commits, deletes and renames, with pauses of up to 15 s. Readers
 * on every node list it and look its files up. An answer must equal a state between the last
 * acknowledged call at its start and the last started call at its end. Arguments: ROOT SEED SECONDS.
 */
public class Listings {
  private static final int WRITER_COUNT = 24;
  private static final int FILES_PER_DAY = 12;
  private static final Map<String, Integer> COUNTS = new ConcurrentSkipListMap<>();
  private static final AtomicReferenceArray<Table> TABLES = new AtomicReferenceArray<>(WRITER_COUNT);
  private static final List<ListGuardClient> NODE_CLIENTS = new ArrayList<>();
  private static long deadline;

  private interface Call {
    void send() throws IOException;
  }

  /** A state maps the relative path of each file to its length, which identifies its write. */
  private static final class Table {
    final String path;
    final List<Map<String, Long>> states = new CopyOnWriteArrayList<>(List.of(Map.of()));
    volatile int acknowledgedIndex;

    Table(String path) {
      this.path = path;
    }
  }

  public static void main(String[] arguments) throws Exception {
    deadline = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[2]);
    for (String endpoint : System.getenv("LISTGUARD_ENDPOINTS").split(",")) {
      NODE_CLIENTS.add(ListGuardClient.builder().environment(System.getenv()).fixedEndpoints(endpoint).build());
    }
    var seeds = new Random(Long.parseLong(arguments[1]));
    ListGuardClient client = ListGuardClient.fromEnvironment();
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      int writerIndex = index;
      var writerRandom = new Random(seeds.nextLong());
      var readerRandom = new Random(seeds.nextLong());
      tasks.add(() -> runWriter(client, arguments[0], writerIndex, writerRandom));
      tasks.add(() -> runReader(NODE_CLIENTS.get(writerIndex % NODE_CLIENTS.size()), readerRandom));
    }
    for (Future<Void> result : Executors.newCachedThreadPool().invokeAll(tasks)) {
      result.get();
    }
    System.out.println(COUNTS);
    System.exit(COUNTS.containsKey("violations") ? 1 : 0);
  }

  private static Void runWriter(ListGuardClient client, String root, int index, Random random)
      throws InterruptedException {
    for (int round = 0; System.currentTimeMillis() < deadline; round++) {
      var table = new Table(root + "/" + index + "-" + round);
      try {
        client.createDirectories(table.path);
        TABLES.set(index, table);
        while (System.currentTimeMillis() < deadline) {
          changeTable(client, table, random);
          Thread.sleep(List.of(0, 0, 300, 3000, 15000).get(random.nextInt(5)));
        }
      } catch (IOException e) {
        // The call may still apply, so the table keeps both states and gets no further call.
        COUNTS.merge("failed mutations", 1, Integer::sum);
        Thread.sleep(3000);
      }
    }
    return null;
  }

  private static void changeTable(ListGuardClient client, Table table, Random random) throws IOException {
    Map<String, Long> previous = table.states.get(table.acknowledgedIndex);
    Map<String, Long> next = new TreeMap<>(previous);
    var content = new byte[table.states.size()];
    String day = "day=" + random.nextInt(3);
    String otherDay = "day=" + random.nextInt(4);
    String file = day + "/part-" + random.nextInt(FILES_PER_DAY);
    String dayPath = table.path + "/" + day;
    boolean dayExists = previous.containsKey(day + "/_SUCCESS");
    int choice = dayExists ? random.nextInt(8) : 0;
    Call call;
    if (choice == 0) {
      String staging = table.path + "-staging";
      next.keySet().removeIf(name -> name.startsWith(day + "/"));
      for (int part = 0; part <= FILES_PER_DAY; part++) {
        String name = part == FILES_PER_DAY ? "/_SUCCESS" : "/part-" + part;
        client.put(staging + name, content, CreateOptions.EXCLUSIVE.withParents());
        next.put(day + name, (long) content.length);
      }
      var batch = dayExists ? new Batch().delete(dayPath, DeleteMode.RECURSIVE) : new Batch();
      call = () -> client.apply(batch.rename(staging, dayPath, false));
    } else if (choice == 1 && !previous.containsKey(otherDay + "/_SUCCESS")) {
      previous.keySet().stream()
          .filter(name -> name.startsWith(day + "/"))
          .forEach(name -> next.put(name.replace(day, otherDay), next.remove(name)));
      call = () -> client.rename(dayPath, table.path + "/" + otherDay);
    } else if (choice == 2) {
      next.keySet().removeIf(name -> name.startsWith(day + "/"));
      call = () -> client.delete(dayPath, DeleteMode.RECURSIVE);
    } else if (choice == 3 && previous.containsKey(file)) {
      next.put(day + "/part-moved", next.remove(file));
      call = () -> client.rename(table.path + "/" + file, dayPath + "/part-moved", true);
    } else if (choice < 7 && previous.containsKey(file)) {
      next.remove(file);
      call = () -> client.delete(table.path + "/" + file, DeleteMode.FILE);
    } else {
      next.put(file, (long) content.length);
      call = () -> client.put(table.path + "/" + file, content, CreateOptions.OVERWRITE);
    }
    table.states.add(next);
    call.send();
    table.acknowledgedIndex++;
    COUNTS.merge("acknowledged mutations", 1, Integer::sum);
    for (ListGuardClient reader : NODE_CLIENTS) {
      checkRead(reader, table, random.nextBoolean() ? file : "");
    }
  }

  private static Void runReader(ListGuardClient client, Random random) throws InterruptedException {
    for (; System.currentTimeMillis() < deadline; Thread.sleep(20)) {
      Table table = TABLES.get(random.nextInt(WRITER_COUNT));
      if (table != null) {
        String file = "day=" + random.nextInt(3) + "/part-" + random.nextInt(FILES_PER_DAY);
        checkRead(client, table, random.nextBoolean() ? file : "");
      }
    }
    return null;
  }

  /** Looks {@code file} up, or lists the table if it is empty. */
  private static void checkRead(ListGuardClient client, Table table, String file) {
    int firstIndex = table.acknowledgedIndex;
    Map<String, Long> answer = new TreeMap<>();
    try {
      if (file.isEmpty()) {
        client.list(table.path, ListOptions.RECURSIVE).stream()
            .filter(entry -> !entry.isDirectory())
            .forEach(entry -> answer.merge(entry.name(), entry.length(), (first, duplicate) -> -1L));
      } else {
        answer.put(file, client.lookup(table.path + "/" + file).length());
      }
    } catch (ListGuardException e) {
      if (!e.getCode().name().equals("NOT_FOUND")) {
        COUNTS.merge("failed reads", 1, Integer::sum);
        return;
      }
    }
    COUNTS.merge(file.isEmpty() ? "listings" : "lookups", 1, Integer::sum);
    for (int index = firstIndex; index < table.states.size(); index++) {
      Map<String, Long> state = table.states.get(index);
      if (file.isEmpty() ? state.equals(answer) : Objects.equals(state.get(file), answer.get(file))) {
        return;
      }
    }
    if (COUNTS.merge("violations", 1, Integer::sum) <= 10) {
      System.out.println("VIOLATION " + table.path + " " + file + " at state " + firstIndex + ": " + answer);
    }
  }
}
