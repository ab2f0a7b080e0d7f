package io.listguard.verification.scale;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.client.HadoopKeys;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * File systems that a pool of threads lists with {@code listStatus}. They are called by reflection,
 * because the command has no Hadoop, and the shaded jar has its own copy of the client's classes.
 */
final class HadoopReaders implements Closeable {
  private static final int THREAD_COUNT = 256;

  private final URLClassLoader loader;
  private final ExecutorService callers =
      Executors.newFixedThreadPool(
          THREAD_COUNT,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("hadoop-caller-%d").build());
  private final List<Reader> readers = new ArrayList<>();
  private final AtomicInteger callCount = new AtomicInteger();
  private final Class<?> pathClass;
  private final Class<?> fileSystemClass;
  private final Method listStatus;
  private final Method getPath;
  private final Method getName;
  private final Method getLength;
  private final Method isDirectory;

  /** {@code classpath} names the jars of Hadoop and of the file system, without wildcards. */
  HadoopReaders(String classpath) throws IOException, ReflectiveOperationException {
    List<URL> urls = new ArrayList<>();
    for (String entry : Splitter.on(File.pathSeparator).omitEmptyStrings().split(classpath)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    pathClass = loader.loadClass("org.apache.hadoop.fs.Path");
    fileSystemClass = loader.loadClass("io.listguard.hadoop.ListGuardFileSystem");
    Class<?> statusClass = loader.loadClass("org.apache.hadoop.fs.FileStatus");
    listStatus = fileSystemClass.getMethod("listStatus", pathClass);
    getPath = statusClass.getMethod("getPath");
    getName = pathClass.getMethod("getName");
    getLength = statusClass.getMethod("getLen");
    isDirectory = statusClass.getMethod("isDirectory");
  }

  /** Each file system has its own connection and listing cache. */
  void openFileSystems(int count, Map<String, String> environment, Duration timeout)
      throws ReflectiveOperationException {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(loader); // Hadoop finds its resources and login modules with it.
    try {
      Class<?> configurationClass = loader.loadClass("org.apache.hadoop.conf.Configuration");
      Object configuration = configurationClass.getConstructor().newInstance();
      Method set = configurationClass.getMethod("set", String.class, String.class);
      for (var setting : HadoopKeys.VARIABLES_BY_KEY.entrySet()) {
        set.invoke(
            configuration, setting.getKey(), environment.getOrDefault(setting.getValue(), ""));
      }
      set.invoke(configuration, "fs.listguard.timeout", timeout.toMillis() + "ms");
      URI uri = URI.create("listguard://" + environment.get("LISTGUARD_BUCKET"));
      while (readers.size() < count) {
        var fileSystem = (Closeable) fileSystemClass.getConstructor().newInstance();
        fileSystemClass
            .getMethod("initialize", URI.class, configurationClass)
            .invoke(fileSystem, uri, configuration);
        readers.add(new Reader(fileSystem));
      }
    } finally {
      thread.setContextClassLoader(previous);
    }
  }

  DirectoryReader takeNextReader() {
    return readers.get(Math.floorMod(callCount.getAndIncrement(), readers.size()));
  }

  @Override
  public void close() throws IOException {
    callers.shutdownNow();
    for (Reader reader : readers) {
      reader.fileSystem.close();
    }
    // The loader stays open, because the client's shared threads still load classes from it.
  }

  private final class Reader implements DirectoryReader {
    private final Closeable fileSystem;
    private final Object client;
    private final Method clearListingCache;

    /** Opens the connection, so that no measured call includes a handshake. */
    Reader(Closeable fileSystem) throws ReflectiveOperationException {
      this.fileSystem = fileSystem;
      client = fileSystemClass.getMethod("getClient").invoke(fileSystem);
      clearListingCache = client.getClass().getMethod("clearListingCache", String.class);
      client.getClass().getMethod("exists", String.class).invoke(client, "/");
    }

    @Override
    public CompletableFuture<Summary> listDirectory(String path) {
      return CompletableFuture.supplyAsync(() -> readStatuses(path), callers);
    }

    private Summary readStatuses(String path) {
      try {
        Object directory = pathClass.getConstructor(String.class).newInstance(path);
        var statuses = (Object[]) listStatus.invoke(fileSystem, directory);
        long digest = 0;
        for (Object status : statuses) {
          digest +=
              ListingDigest.hashEntry(
                  (String) getName.invoke(getPath.invoke(status)),
                  (boolean) isDirectory.invoke(status)
                      ? ListingDigest.DIRECTORY_LENGTH
                      : (long) getLength.invoke(status));
        }
        return new Summary(statuses.length, digest, 0);
      } catch (ReflectiveOperationException e) {
        throw new CompletionException(e.getCause() == null ? e : e.getCause());
      }
    }

    @Override
    public void clearCache(String path) {
      try {
        clearListingCache.invoke(client, path);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Cannot clear the listing cache of " + path, e);
      }
    }
  }
}
