package io.listguard.hadoop.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Field;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.catalog.CatalogDatabase;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTablePartition;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogWithListener;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.internal.SessionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Keeps a {@code listguard://} table until {@code mode("overwrite").saveAsTable} has committed its
 * new files. Spark drops the table first, and then runs {@code CREATE TABLE AS SELECT} in overwrite
 * mode, which no other statement does.
 *
 * <p>This catalog skips that drop, hides the table from that command alone, and replaces the entry
 * when the command creates its own. So a failure or a crash before the commit needs no rollback.
 */
final class DeferredDropCatalog extends ExternalCatalogWithListener {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredDropCatalog.class);

  /** With this property, Hive 3 deletes the files of an external table at its drop. */
  private static final String PURGE_PROPERTY = "external.table.purge";

  /** Keeps another overwrite from creating its managed entry just before this one's drop. */
  private static final Object CREATION_LOCK = new Object();

  /** The method of {@link SessionCatalog} that this thread is in, and the class that called it. */
  private record CatalogCall(String methodName, String callerClassName) {}

  private final ExternalCatalogWithListener sharedCatalog;
  private final SessionState session;

  /** Database and table names. An entry outlives a failed call, so it alone permits no drop. */
  private final Set<List<String>> skippedDrops = ConcurrentHashMap.newKeySet();

  private DeferredDropCatalog(ExternalCatalogWithListener sharedCatalog, SessionState session) {
    super(sharedCatalog);
    this.sharedCatalog = sharedCatalog;
    this.session = session;
  }

  /**
   * Sets a private field, because Spark has no extension point that can prevent a drop. Skips a
   * session that has not used its catalog, whose initialization would connect to the metastore.
   */
  static void installIn(SessionState session) {
    try {
      Field field = SessionCatalog.class.getDeclaredField("externalCatalog");
      field.setAccessible(true);
      if (field.get(session.catalog()) instanceof ExternalCatalogWithListener current
          && !(current instanceof DeferredDropCatalog)) {
        field.set(session.catalog(), new DeferredDropCatalog(current, session));
      }
    } catch (ReflectiveOperationException e) {
      LOG.warn(
          "With this Spark version, a failed saveAsTable overwrite loses its table: {}",
          e.toString());
    }
  }

  /** Returns the existing table whose entry {@code creation} replaces after its commit. */
  static Optional<CatalogTable> findReplacedTable(
      SessionState session, CreateDataSourceTableAsSelectCommand creation) {
    var name = session.catalog().qualifyIdentifier(creation.table().identifier());
    return creation.mode() == SaveMode.Overwrite
            && session.catalog().externalCatalog() instanceof DeferredDropCatalog catalog
        ? catalog.findGuardedTable(name.database().get(), name.table())
        : Optional.empty();
  }

  /** Returns whether dropping {@code table} would delete the directory {@code path}. */
  static boolean isManagedAt(CatalogTable table, Path path) {
    return table.tableType().equals(CatalogTableType.MANAGED())
        && new Path(table.location()).equals(path);
  }

  private Optional<CatalogTable> findGuardedTable(String database, String name) {
    return sharedCatalog.tableExists(database, name)
        ? Optional.of(sharedCatalog.getTable(database, name))
            .filter(table -> table.storage().locationUri().isDefined())
            .filter(table -> AtomicCommitProtocol.isListGuardPath(table.location().toString()))
            .filter(table -> !table.properties().contains(PURGE_PROPERTY))
        : Optional.empty();
  }

  @Override
  public ExternalCatalog unwrapped() {
    return sharedCatalog.unwrapped();
  }

  @Override
  public void dropTable(String database, String name, boolean ignoreIfNotExists, boolean purge) {
    if (getCatalogCall()
            .callerClassName()
            .matches("org\\.apache\\.spark\\.sql\\.(classic\\.)?DataFrameWriter")
        && findGuardedTable(database, name).isPresent()) {
      skippedDrops.add(List.of(database, name));
    } else {
      super.dropTable(database, name, ignoreIfNotExists, purge);
    }
  }

  @Override
  public boolean tableExists(String database, String name) {
    LogicalPlan command = findOverwrite("tableExists").orElse(null);
    if (command != null) {
      boolean isDropSkipped = skippedDrops.remove(List.of(database, name));
      if (command instanceof CreateDataSourceTableAsSelectCommand creation
          && findGuardedTable(database, name)
              .filter(old -> canKeepTable(old, creation))
              .isPresent()) {
        return false;
      }
      if (isDropSkipped) {
        super.dropTable(database, name, /* ignoreIfNotExists= */ true, /* purge= */ false);
      }
    }
    return super.tableExists(database, name) && findReplacedTable("createTable").isEmpty();
  }

  /** Only the atomic committer can replace the files in {@code old}'s own directory. */
  private boolean canKeepTable(CatalogTable old, CreateDataSourceTableAsSelectCommand creation) {
    Path output = WriteCommand.getLocation(session, creation.table());
    try {
      return !isOverlapping(old, output)
          || (new Path(old.location()).equals(output)
              && DefaultCommitProtocol.isAtomicCreation(session, creation.table(), output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The drop of a managed table also deletes its partitions, which can be anywhere. */
  private boolean isOverlapping(CatalogTable table, Path path) {
    return isOverlapping(new Path(table.location()), path)
        || (table.tableType().equals(CatalogTableType.MANAGED())
            && table.partitionSchema().fields().length > 0
            && ScalaCalls.getSequence(
                    CatalogTablePartition.class,
                    sharedCatalog,
                    "listPartitions",
                    table.database(),
                    table.identifier().table(),
                    Option.empty())
                .stream()
                .anyMatch(partition -> isOverlapping(new Path(partition.location()), path)));
  }

  private static boolean isOverlapping(Path location, Path path) {
    return WriteCommand.containsPath(location, path) || WriteCommand.containsPath(path, location);
  }

  /** Gives Spark's check for an empty location an absent directory instead of the old table's. */
  @Override
  public CatalogDatabase getDatabase(String name) {
    CatalogDatabase database = super.getDatabase(name);
    var directory = new Path(database.locationUri());
    return findReplacedTable("validateTableLocation")
            .filter(old -> isManagedAt(old, new Path(directory, old.identifier().table())))
            .isPresent()
        ? ScalaCalls.copyWith(
            database, URI.class, new Path(directory, "_" + UUID.randomUUID()).toUri())
        : database;
  }

  @Override
  public void createTable(CatalogTable table, boolean ignoreIfExists) {
    synchronized (CREATION_LOCK) {
      findReplacedTable("createTable")
          .ifPresent(old -> dropReplacedTable(old, new Path(table.location())));
      super.createTable(table, ignoreIfExists);
    }
  }

  /** Keeps the new files in {@code output}, which the drop of a managed table would delete. */
  private void dropReplacedTable(CatalogTable old, Path output) {
    String name = old.identifier().table();
    boolean overlapsOutput = isOverlapping(old, output);
    if (overlapsOutput && old.tableType().equals(CatalogTableType.MANAGED())) {
      super.alterTable(
          ScalaCalls.copyWith(old, CatalogTableType.class, CatalogTableType.EXTERNAL()));
      if (!super.getTable(old.database(), name).tableType().equals(CatalogTableType.EXTERNAL())) {
        throw new IllegalStateException(
            "The new files are in %s, but the old entry of %s remains, because its drop would delete them"
                .formatted(output, old.identifier()));
      }
    }
    super.dropTable(old.database(), name, /* ignoreIfNotExists= */ true, /* purge= */ false);
    try {
      // The lock does not cover other drivers.
      if (overlapsOutput && !output.getFileSystem(session.newHadoopConf()).exists(output)) {
        throw new IOException(
            "Another driver replaced %s at the same time, and %s was deleted. Run the job again."
                .formatted(old.identifier(), output));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<CatalogTable> findReplacedTable(String catalogMethodName) {
    return findOverwrite(catalogMethodName).orElse(null)
            instanceof CreateDataSourceTableAsSelectCommand creation
        ? findReplacedTable(session, creation)
        : Optional.empty();
  }

  /**
   * Returns the running {@code CREATE TABLE AS SELECT}, of any table format, if it is in overwrite
   * mode and has itself called the method {@code catalogMethodName} of the session's catalog.
   */
  private static Optional<LogicalPlan> findOverwrite(String catalogMethodName) {
    return WriteCommand.findExecution()
        .map(QueryExecution::analyzed)
        .filter(plan -> plan.getClass().getName().endsWith("TableAsSelectCommand"))
        .filter(
            plan ->
                getCatalogCall()
                    .equals(new CatalogCall(catalogMethodName, plan.getClass().getName())))
        .filter(plan -> plan.productIterator().contains(SaveMode.Overwrite));
  }

  private static CatalogCall getCatalogCall() {
    List<StackFrame> frames =
        StackWalker.getInstance()
            .walk(
                stack ->
                    stack
                        .dropWhile(frame -> !isSessionCatalog(frame))
                        .filter(frame -> !frame.getClassName().startsWith("scala."))
                        .limit(16)
                        .toList());
    for (int index = 1; index < frames.size(); index++) {
      if (!isSessionCatalog(frames.get(index))) {
        return new CatalogCall(
            frames.get(index - 1).getMethodName(), frames.get(index).getClassName());
      }
    }
    return new CatalogCall("", "");
  }

  private static boolean isSessionCatalog(StackFrame frame) {
    return frame.getClassName().equals(SessionCatalog.class.getName());
  }
}
