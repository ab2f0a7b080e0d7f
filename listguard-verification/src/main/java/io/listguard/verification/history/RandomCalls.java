package io.listguard.verification.history;

import static io.listguard.verification.history.NamespaceModel.isAtOrUnder;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Generates calls on so few paths under one directory that concurrent calls often conflict. */
public final class RandomCalls {
  /** The file {@code a} sorts before {@code a.b}, and the directory {@code a/} after it. */
  private static final List<String> NAMES = List.of("a", "a.b", "c");

  private final String directoryKey;
  private final AtomicInteger nextLength = new AtomicInteger();

  public RandomCalls(String directory) {
    this.directoryKey = NamespaceModel.toDirectoryKey(directory);
  }

  public Call generateCall(RandomGenerator random) {
    return random.nextBoolean() ? generateMutation(random) : generateQuery(random);
  }

  /** Also generates batches, and conditional writes with the ETag that {@code previous} found. */
  public Call generateNextCall(Call previous, Result previousResult, RandomGenerator random) {
    if (previousResult instanceof Result.FoundFile file && random.nextBoolean()) {
      String path = random.nextBoolean() ? previous.path() : generatePath(random);
      return new Call.ConditionalPut(path, generateContent(random), file.etag());
    }
    return random.nextInt(10) == 0 ? generateBatch(random) : generateCall(random);
  }

  public Call.Mutation generateMutation(RandomGenerator random) {
    String path = generatePath(random);
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> new Call.Put(path, generateContent(random), random.nextBoolean());
      case 3, 4, 5 -> new Call.CreateDirectory(path);
      case 6, 7 -> generateRename(path, random);
      default -> new Call.Delete(path, random.nextInt(3) == 0);
    };
  }

  /** Returns a batch on three paths, which may swap two of them. */
  public Call.AtomicBatch generateBatch(RandomGenerator random) {
    List<String> paths = new ArrayList<>();
    while (paths.size() < 3) {
      String path = generatePath(random);
      if (paths.stream().noneMatch(other -> isAtOrUnder(path, other) || isAtOrUnder(other, path))) {
        paths.add(path);
      }
    }
    var first = new Call.Rename(paths.get(0), paths.get(1), random.nextBoolean());
    var refill = new Call.Rename(paths.get(2), paths.get(0), false);
    return new Call.AtomicBatch(
        switch (random.nextInt(6)) {
          case 0 ->
              List.of(
                  new Call.Delete(paths.get(random.nextInt(1, 3)), random.nextBoolean()), first);
          case 1 -> List.of(first, new Call.Rename(paths.get(2), paths.get(1), true));
          case 2 -> List.of(first, refill);
          default -> List.of(first, refill, new Call.Rename(paths.get(1), paths.get(2), false));
        });
  }

  public Call generateQuery(RandomGenerator random) {
    String path = generatePath(random);
    String parent = path.substring(0, Math.max(1, path.lastIndexOf('/')));
    return switch (random.nextInt(4)) {
      case 0 -> new Call.Lookup(path);
      case 1 -> new Call.Read(path);
      default -> new Call.ListDirectory(parent, random.nextBoolean());
    };
  }

  /** Returns content of a length that this generator has not used. The first is empty. */
  public Content generateContent(RandomGenerator random) {
    return new Content(random.nextLong(), nextLength.getAndIncrement());
  }

  private Call.Rename generateRename(String source, RandomGenerator random) {
    String destination = generatePath(random);
    while (isAtOrUnder(destination, source)) {
      destination = generatePath(random);
    }
    return new Call.Rename(source, destination, random.nextBoolean());
  }

  public String generatePath(RandomGenerator random) {
    var path = new StringBuilder(directoryKey).append(NAMES.get(random.nextInt(NAMES.size())));
    for (int depth = 1; depth < 3 && random.nextInt(depth + 1) == 0; depth++) {
      path.append('/').append(NAMES.get(random.nextInt(2)));
    }
    return path.toString();
  }
}
