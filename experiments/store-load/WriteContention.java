import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Times the writes of three paced threads while three others write without a pause, as batch
 * deletes do (journal/021). Arguments: an empty directory, and whether writes are unordered.
 */
public final class WriteContention {
  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    boolean unordered = Boolean.parseBoolean(arguments[1]);
    Options options = new Options().setCreateIfMissing(true);
    options.setUnorderedWrite(unordered).setAllowConcurrentMemtableWrite(unordered);
    RocksDB database = RocksDB.open(options, arguments[0]);
    LongAdder[] counts = {new LongAdder(), new LongAdder()};
    LongAdder[] nanos = {new LongAdder(), new LongAdder()};
    for (int index = 0; index < 6; index++) {
      int kind = index % 2;
      Runnable writer =
          () -> {
            while (true) {
              byte[] key = (".listguard/staging/" + UUID.randomUUID()).getBytes();
              long startNanos = System.nanoTime();
              try {
                database.put(key, new byte[150]);
              } catch (RocksDBException e) {
                throw new IllegalStateException(e);
              }
              nanos[kind].add(System.nanoTime() - startNanos);
              counts[kind].increment();
              LockSupport.parkNanos(kind == 0 ? 200_000 : 0);
            }
          };
      new Thread(writer).start();
    }
    Thread.sleep(3000);
    System.out.printf(
        "paced write %d us, other writes %d/s%n",
        nanos[0].sum() / counts[0].sum() / 1000, counts[1].sum() / 3);
    Runtime.getRuntime().halt(0);
  }
}
