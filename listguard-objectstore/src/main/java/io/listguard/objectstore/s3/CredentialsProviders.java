package io.listguard.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/**
 * Loads the credentials providers of the AWS SDK for Java 2. They are called by reflection, because
 * in the shaded jar an application's provider implements another copy of the SDK's interfaces.
 */
public final class CredentialsProviders {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsProviders.class);

  /** The name of the SDK's default chain. */
  public static final String DEFAULT_CHAIN = "default";

  /** A provider that {@link #load} has created. The store or client that gets it closes it. */
  public static final class Loaded implements Supplier<StoreCredentials>, AutoCloseable {
    private final Object provider;
    private final Supplier<StoreCredentials> adapter;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Loaded(Object provider) {
      this.provider = provider;
      adapter = adapt(provider);
    }

    @Override
    public StoreCredentials get() {
      return adapter.get();
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true) && provider instanceof AutoCloseable closeable) {
        try {
          closeable.close();
        } catch (Exception e) {
          LOG.warn("Cannot close the credentials provider {}", provider.getClass().getName(), e);
        }
      }
    }
  }

  private CredentialsProviders() {}

  /**
   * Returns the provider {@code name}, which is {@link #DEFAULT_CHAIN} or a class. That is created
   * by a public constructor that takes {@code arguments} or their last ones, or by {@code
   * create()}.
   */
  public static Loaded load(String name, Object... arguments) {
    if (name.equals(DEFAULT_CHAIN)) {
      return new Loaded(DefaultCredentialsProvider.builder().build());
    }
    try {
      return new Loaded(createInstance(loadClass(name), List.of(arguments)));
    } catch (ReflectiveOperationException | LinkageError e) {
      throw new IllegalArgumentException(
          "Cannot create the credentials provider '" + name + "': " + getCause(e), e);
    }
  }

  /** Wraps an {@code AwsCredentialsProvider}. The result may block. */
  public static Supplier<StoreCredentials> adapt(Object provider) {
    checkArgument(
        hasMethod(provider, "resolveCredentials"),
        "%s is no AwsCredentialsProvider of the AWS SDK for Java 2",
        provider.getClass().getName());
    return () -> {
      Object credentials = invokeMethod(provider, "resolveCredentials");
      return new StoreCredentials(
          (String) invokeMethod(credentials, "accessKeyId"),
          (String) invokeMethod(credentials, "secretAccessKey"),
          hasMethod(credentials, "sessionToken")
              ? (String) invokeMethod(credentials, "sessionToken")
              : "");
    };
  }

  private static Class<?> loadClass(String name) throws ClassNotFoundException {
    try {
      return Class.forName(name, true, Thread.currentThread().getContextClassLoader());
    } catch (ClassNotFoundException e) {
      return Class.forName(name);
    }
  }

  private static Object createInstance(Class<?> type, List<Object> arguments)
      throws ReflectiveOperationException {
    for (int first = 0; first <= arguments.size(); first++) {
      List<Object> passed = arguments.subList(first, arguments.size());
      for (Constructor<?> constructor : type.getConstructors()) {
        Class<?>[] types = constructor.getParameterTypes();
        if (types.length == passed.size()
            && IntStream.range(0, types.length).allMatch(i -> types[i].isInstance(passed.get(i)))) {
          return constructor.newInstance(passed.toArray());
        }
      }
    }
    return type.getMethod("create").invoke(null);
  }

  private static boolean hasMethod(Object target, String name) {
    return Arrays.stream(target.getClass().getMethods())
        .anyMatch(method -> method.getName().equals(name));
  }

  private static Object invokeMethod(Object target, String name) {
    try {
      Method method = target.getClass().getMethod(name);
      method.setAccessible(true); // The class may not be public.
      Object result = method.invoke(target);
      checkArgument(result != null, "%s.%s() returned null", target.getClass().getName(), name);
      return result;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(getCause(e).getMessage(), e);
    }
  }

  private static Throwable getCause(Throwable failure) {
    return failure instanceof InvocationTargetException e ? e.getTargetException() : failure;
  }
}
