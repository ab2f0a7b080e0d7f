import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.hadoop.fs.Path;
import sun.misc.Unsafe;

/**
 * Prints the CPU time of each way to create a child's Path (journal/233-hadoop-listing-cost.md).
 *
 * <p>Usage: java -cp HADOOP_JARS PathCost.java DIRECTORY_PATH
 */
public final class PathCost {
  public static void main(String[] arguments) throws Exception {
    String prefix = arguments[0] + "/";
    URI directory = URI.create("listguard://bucket" + prefix);
    String[] names = new String[100_000];
    for (int i = 0; i < names.length; i++) {
      names[i] = "part-%05d-%s-c000.snappy.parquet".formatted(i, UUID.randomUUID());
    }
    Map<String, Function<String, Path>> options = new LinkedHashMap<>();
    options.put("parent and child", name -> new Path(new Path(directory), name));
    options.put("absolute", name -> new Path(directory.resolve(prefix + name)));
    options.put("relative", name -> new Path(directory.resolve(name)));
    options.put("unsafe", createUnsafeFactory(directory));
    Map<String, Long> bestNanos = new LinkedHashMap<>();
    Path[] paths = new Path[names.length];
    for (int round = 0; round < 20; round++) {
      for (var option : options.entrySet()) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < names.length; i++) {
          paths[i] = option.getValue().apply(names[i]);
        }
        long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        bestNanos.merge(option.getKey(), nanos / names.length, Math::min);
        if (!paths[0].equals(new Path(directory + names[0]))) {
          throw new AssertionError(option.getKey() + " created " + paths[0]);
        }
      }
    }
    System.out.println("ns per path: " + bestNanos);
  }

  /** Rejected: it writes the private fields of java.net.URI. */
  private static Function<String, Path> createUnsafeFactory(URI directory) throws Exception {
    Field instance = Unsafe.class.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    Unsafe unsafe = (Unsafe) instance.get(null);
    long scheme = unsafe.objectFieldOffset(URI.class.getDeclaredField("scheme"));
    long authority = unsafe.objectFieldOffset(URI.class.getDeclaredField("authority"));
    long host = unsafe.objectFieldOffset(URI.class.getDeclaredField("host"));
    long port = unsafe.objectFieldOffset(URI.class.getDeclaredField("port"));
    long path = unsafe.objectFieldOffset(URI.class.getDeclaredField("path"));
    return name -> {
      try {
        URI uri = (URI) unsafe.allocateInstance(URI.class);
        unsafe.putObject(uri, scheme, directory.getScheme());
        unsafe.putObject(uri, authority, directory.getRawAuthority());
        unsafe.putObject(uri, host, directory.getHost());
        unsafe.putInt(uri, port, -1);
        unsafe.putObject(uri, path, directory.getRawPath() + name);
        return new Path(uri);
      } catch (InstantiationException e) {
        throw new AssertionError(e);
      }
    };
  }
}
