package io.listguard.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.listguard.client.listing.SiblingLister;
import io.listguard.hadoop.common.HadoopErrors;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobFilter;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.jspecify.annotations.Nullable;

/**
 * Gives the results of Hadoop's {@code globStatus}, which reads one directory at a time and fails
 * on a name with a colon. This class reads the directories of each level concurrently, and skips
 * the staging directories of jobs.
 */
record GlobSearch(
    ListGuardFileSystem fileSystem, StatusFactory statuses, FileSystem.Statistics statistics) {
  /** Two groups are in flight, so that the index serves one while the caller decodes the other. */
  private static final int READS_PER_GROUP = 128;

  private static final Pattern SINGLE_STAR = Pattern.compile("[\\w.=-]*\\*[\\w.=-]*");

  /** Returns the sorted matches, or null if there are none and {@code pattern} is a plain path. */
  FileStatus @Nullable [] findMatches(Path pattern, PathFilter filter) throws IOException {
    List<String> alternatives = GlobExpander.expand(pattern.toUri().getPath());
    boolean hasWildcard = alternatives.size() > 1;
    List<FileStatus> matches = new ArrayList<>();
    for (String alternative : alternatives) {
      String absolute =
          fileSystem.toClientPath(new Path(alternative.isEmpty() ? "." : alternative));
      List<Path> paths = List.of(fileSystem.makeQualified(new Path("/")));
      List<FileStatus> listed = null;
      Map<String, List<ListingEntry>> prefetched = new HashMap<>();
      List<String> components = Splitter.on('/').omitEmptyStrings().splitToList(absolute);
      for (int index = 0; index < components.size(); index++) {
        String component = components.get(index);
        var glob = new GlobFilter(component);
        if (glob.hasPattern()) {
          hasWildcard = true;
          boolean matchesFiles = index == components.size() - 1;
          prefetchSiblings(
              paths, countWildcardLevels(components.subList(index, components.size())), prefetched);
          PathFilter names =
              SINGLE_STAR.matcher(component).matches() ? createAffixFilter(component) : glob;
          listed =
              listChildren(
                  paths,
                  prefetched,
                  child ->
                      names.accept(child.getPath())
                          && (child.isDirectory()
                              ? !isHidden(child.getPath().getName(), component)
                              : matchesFiles));
          paths = Lists.transform(listed, FileStatus::getPath);
        } else {
          listed = null;
          byte[] name = component.replaceAll("\\\\(.)", "$1").getBytes(UTF_8);
          paths =
              paths.stream()
                  .map(path -> new ChildPaths(path).resolveName(name, name.length))
                  .toList();
        }
      }
      matches.addAll(listed == null ? lookUpPaths(paths) : listed);
    }
    matches.removeIf(status -> !filter.accept(status.getPath()));
    return matches.isEmpty() && !hasWildcard
        ? null
        : matches.stream().sorted().toArray(FileStatus[]::new);
  }

  /**
   * Returns whether {@code name} is a job's directory and {@code component} does not start with an
   * underscore. Spark reads the matches of a glob even if their names are hidden.
   */
  private static boolean isHidden(String name, String component) {
    return !component.startsWith("_") && JobDirectories.isJobName(name);
  }

  /** Matches a {@link #SINGLE_STAR} pattern without Hadoop's slower regular expression. */
  static PathFilter createAffixFilter(String pattern) {
    String prefix = pattern.substring(0, pattern.indexOf('*'));
    String suffix = pattern.substring(prefix.length() + 1);
    return path -> {
      String name = path.getName();
      return name.length() >= pattern.length() - 1
          && name.startsWith(prefix)
          && name.endsWith(suffix);
    };
  }

  /** Returns how many of the first {@code components} have a wildcard. */
  private static int countWildcardLevels(List<String> components) throws IOException {
    int count = 0;
    while (count < components.size() && new GlobFilter(components.get(count)).hasPattern()) {
      count++;
    }
    return count;
  }

  /** Adds to {@code prefetched} the children of large groups of siblings, by client path. */
  private void prefetchSiblings(
      List<Path> paths, int levelCount, Map<String, List<ListingEntry>> prefetched)
      throws IOException {
    List<String> unread = new ArrayList<>();
    for (Path path : paths) {
      String clientPath = fileSystem.toClientPath(path);
      if (!prefetched.containsKey(clientPath)) {
        unread.add(clientPath);
      }
    }
    SiblingLister.PageReader reader =
        (path, options) -> {
          statistics.incrementReadOps(1);
          return fileSystem.getClient().listPageAsync(path, options);
        };
    HadoopErrors.awaitIfFound(SiblingLister.listSiblings(reader, unread, levelCount), "/")
        .ifPresent(prefetched::putAll);
  }

  private List<FileStatus> listChildren(
      List<Path> paths, Map<String, List<ListingEntry>> prefetched, Predicate<FileStatus> filter)
      throws IOException {
    List<FileStatus> children = new ArrayList<>();
    List<Path> unread = new ArrayList<>();
    for (Path path : paths) {
      List<ListingEntry> entries = prefetched.remove(fileSystem.toClientPath(path));
      if (entries == null) {
        unread.add(path);
      } else {
        statuses.createStatuses(path, entries).stream().filter(filter).forEach(children::add);
      }
    }
    readExistingPaths(
        unread,
        fileSystem.getClient()::listAsync,
        (path, listing) -> {
          if (!listing.isFile()) {
            Iterators.filter(statuses.iterateListing(path, listing), filter::test)
                .forEachRemaining(children::add);
          }
        });
    return children;
  }

  private List<FileStatus> lookUpPaths(List<Path> paths) throws IOException {
    List<FileStatus> found = new ArrayList<>();
    readExistingPaths(
        paths,
        fileSystem.getClient()::lookupAsync,
        (path, info) -> found.add(statuses.createStatus(path, info)));
    return found;
  }

  private <T> void readExistingPaths(
      List<Path> paths, Function<String, CompletableFuture<T>> read, BiConsumer<Path, T> consumer)
      throws IOException {
    statistics.incrementReadOps(paths.size());
    Iterator<Path> unsent = paths.iterator();
    Queue<CompletableFuture<T>> pending = new ArrayDeque<>();
    for (Path path : paths) {
      if (pending.size() <= READS_PER_GROUP) {
        while (pending.size() < 2 * READS_PER_GROUP && unsent.hasNext()) {
          pending.add(read.apply(fileSystem.toClientPath(unsent.next())));
        }
      }
      HadoopErrors.awaitIfFound(pending.remove(), path.toUri().getPath())
          .ifPresent(result -> consumer.accept(path, result));
    }
  }
}
