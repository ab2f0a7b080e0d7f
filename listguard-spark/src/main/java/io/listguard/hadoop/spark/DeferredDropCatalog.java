package io.listguard.hadoop.spark;

import io.listguard.client.OutcomeUnknownException;
import io.listguard.hadoop.GuardedPaths;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.hadoop.OverwritePolicy;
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
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogDatabase;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.catalog.DropTableEvent;
import org.apache.spark.sql.catalyst.catalog.DropTablePreEvent;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogWithListener;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.internal.SessionState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Function0;

/**
 * Keeps a {@code listguard://} table until {@code mode("overwrite").saveAsTable} has committed its
 * new files. Spark drops the table first, and then runs {@code CREATE TABLE AS SELECT} in overwrite
 * mode, which no other statement does.
 *
 * <p>This catalog skips that drop, hides the table from that command alone, and replaces the entry
 * when the command creates its own. So a failure or a crash before the commit needs no rollback. A
 * write without the atomic committer fills a {@link StagedTable} instead.
 */
final class DeferredDropCatalog extends ExternalCatalogWithListener {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredDropCatalog.class);

  private static final String HIVE_CATALOG_CLASS = "org.apache.spark.sql.hive.HiveExternalCatalog";

  /** The classes that drop the table before the command starts, in Spark 3.5, 4.0 and 4.1. */
  private static final Set<String> SAVE_AS_TABLE_CLASSES =
      Set.of(
          "org.apache.spark.sql.DataFrameWriter",
          "org.apache.spark.sql.classic.DataFrameWriter",
          "org.apache.spark.sql.execution.command.SaveAsV1TableCommand");

  /** Keeps another overwrite in this driver from creating its entry between a drop and a create. */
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
    if (!SparkVersion.IS_TESTED) {
      return;
    }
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
  static Optional<ReplacedTable> findReplacedTable(
      SessionState session, CreateDataSourceTableAsSelectCommand creation) {
    var name = session.catalog().qualifyIdentifier(creation.table().identifier());
    return creation.mode() == SaveMode.Overwrite
            && session.catalog().externalCatalog() instanceof DeferredDropCatalog catalog
        ? catalog.findGuardedTable(name.database().get(), name.table())
        : Optional.empty();
  }

  private Optional<ReplacedTable> findGuardedTable(String database, String name) {
    return sharedCatalog.tableExists(database, name)
        ? Optional.of(sharedCatalog.getTable(database, name))
            .filter(table -> table.storage().locationUri().isDefined())
            .filter(table -> GuardedPaths.isGuarded(table.location(), session.newHadoopConf()))
            .map(table -> ReplacedTable.readFrom(sharedCatalog, table))
        : Optional.empty();
  }

  @Override
  public ExternalCatalog unwrapped() {
    return sharedCatalog.unwrapped();
  }

  @Override
  public void dropTable(String database, String name, boolean ignoreIfNotExists, boolean purge) {
    if (SAVE_AS_TABLE_CLASSES.contains(getCatalogCall().callerClassName())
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
      ReplacedTable old = findGuardedTable(database, name).orElse(null);
      if (old != null
          && command instanceof CreateDataSourceTableAsSelectCommand creation
          && canKeepTable(old, creation)) {
        checkNewEntry(old, creation);
        return false;
      }
      if (old != null && tryReplaceWithStagedTable(old, command)) {
        return true;
      }
      if (old != null && !OverwritePolicy.isDeletingFirst(session.newHadoopConf())) {
        throw new UncheckedIOException(
            OverwritePolicy.createRefusal(
                old.entry().identifier(),
                "Spark would drop the table first, as this write cannot be staged. Use insertInto or INSERT OVERWRITE"));
      }
      if (old != null && isDropSkipped) {
        super.dropTable(database, name, /* ignoreIfNotExists= */ true, /* purge= */ false);
      }
    }
    return super.tableExists(database, name) && findReplacedTable("createTable").isEmpty();
  }

  /** Does all the work of {@code command}, which then does nothing, or else changes nothing. */
  private boolean tryReplaceWithStagedTable(ReplacedTable old, LogicalPlan command) {
    try {
      StagedTable staged = StagedTable.planOverwrite(session, command, old).orElse(null);
      if (staged == null) {
        return false;
      }
      StagedTable.skipRunningCommand();
      try {
        replaceTable(old, staged, writeStagedTable(staged));
      } catch (OutcomeUnknownException e) {
        throw e; // It names a marker among the staged files.
      } catch (Throwable e) {
        staged.deleteStagedFiles();
        throw e;
      }
      staged.deleteStagedFiles();
      staged.invalidateCaches();
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StagedTable.Entries writeStagedTable(StagedTable staged) {
    try {
      return staged.writeTable(sharedCatalog);
    } finally {
      TableIdentifier name = staged.getStagedName();
      if (sharedCatalog.tableExists(name.database().get(), name.table())) {
        CatalogTable entry = sharedCatalog.getTable(name.database().get(), name.table());
        dropReplacedTable(new ReplacedTable(entry, List.of()), staged.getOutput());
      }
    }
  }

  private void replaceTable(ReplacedTable initial, StagedTable staged, StagedTable.Entries entries)
      throws IOException {
    CatalogTable table = entries.table();
    String name = table.identifier().table();
    ReplacedTable old = findGuardedTable(table.database(), name).orElse(null);
    if (old == null
        || !old.entry().location().equals(initial.entry().location())
        || !old.ownedDirectories().equals(initial.ownedDirectories())) {
      throw new IOException(
          "The table %s was dropped, renamed or moved while this job ran, so it was not replaced"
              .formatted(table.identifier()));
    }
    staged.publishFiles(old.isRedefinedBy(table, staged.getOutput()));
    synchronized (CREATION_LOCK) {
      old = findGuardedTable(table.database(), name).orElse(null);
      checkOutputExists(table);
      if (old != null) {
        dropReplacedTable(old, staged.getOutput());
      }
      super.createTable(table, /* ignoreIfExists= */ false);
      if (!entries.partitions().isEmpty()) {
        ScalaCalls.callMethod(
            sharedCatalog,
            "createPartitions",
            table.database(),
            name,
            ScalaCalls.toSequence(entries.partitions()),
            /* ignoreIfExists */ true);
      }
    }
    finishReplacement(old, table);
  }

  /**
   * Creates and drops the new entry under another name. Spark creates it only after the write, when
   * a metastore's rejection of a column or an option would come too late for the old files.
   */
  private void checkNewEntry(ReplacedTable old, CreateDataSourceTableAsSelectCommand creation) {
    CatalogTable table = WriteCommand.getNewEntry(creation);
    if (old.hasColumnsOf(table) && table.storage().properties().isEmpty()) {
      return;
    }
    TableIdentifier name = StagedTable.createUniqueName(session.catalog(), "check", old.entry());
    session
        .catalog()
        .createTable(
            ScalaCalls.copyWith(table, TableIdentifier.class, name),
            /* ignoreIfExists= */ false,
            /* validateLocation= */ false);
    session.catalog().dropTable(name, /* ignoreIfNotExists= */ true, /* purge= */ false);
  }

  /** Only the atomic committer can replace files in {@code old}'s own directories. */
  private boolean canKeepTable(ReplacedTable old, CreateDataSourceTableAsSelectCommand creation) {
    Path output = WriteCommand.getLocation(session, creation.table());
    try {
      return !old.isOverlapping(output)
          || DefaultCommitProtocol.isAtomicCreation(session, creation.table(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives Spark's check for an empty location an absent directory instead of the old table's. */
  @Override
  public CatalogDatabase getDatabase(String name) {
    CatalogDatabase database = super.getDatabase(name);
    var directory = new Path(database.locationUri());
    return findReplacedTable("validateTableLocation")
            .filter(old -> old.ownsPath(new Path(directory, old.entry().identifier().table())))
            .isPresent()
        ? ScalaCalls.copyWith(
            database, URI.class, new Path(directory, "_" + UUID.randomUUID()).toUri())
        : database;
  }

  @Override
  public void createTable(CatalogTable table, boolean ignoreIfExists) {
    boolean isOverwrite =
        findOverwrite("createTable").orElse(null) instanceof CreateDataSourceTableAsSelectCommand
            && GuardedPaths.isGuarded(
                WriteCommand.getLocation(session, table).toUri(), session.newHadoopConf());
    ReplacedTable old;
    synchronized (CREATION_LOCK) {
      old = findReplacedTable("createTable").orElse(null);
      // Another driver that moves the table has no entry between its drop and its create.
      if ((isOverwrite || old != null) && isAtomicCreation(table)) {
        checkOutputExists(table);
      }
      if (old != null) {
        dropReplacedTable(old, new Path(table.location()));
      }
      super.createTable(table, ignoreIfExists);
    }
    if (isOverwrite || old != null) {
      finishReplacement(old, table);
    }
  }

  private void finishReplacement(@Nullable ReplacedTable old, CatalogTable table) {
    var output = new Path(table.location());
    try {
      ListGuardFileSystem fileSystem =
          GuardedPaths.findFileSystem(output, session.newHadoopConf()).orElse(null);
      if (fileSystem != null) {
        WriteCommand.getRedefinitionMarker(fileSystem, output).unblockInserts();
      }
      if (old != null && old.isOverlapping(output)) {
        old.deleteFiles(output, session.newHadoopConf());
      }
    } catch (IOException e) {
      LOG.warn("{} is replaced, but some of its old files remain", table.identifier(), e);
    }
  }

  private boolean isAtomicCreation(CatalogTable table) {
    try {
      return DefaultCommitProtocol.isAtomicCreation(session, table, new Path(table.location()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An overwrite that moves a managed table deletes its directory, whoever has written there. */
  private void checkOutputExists(CatalogTable table) {
    var output = new Path(table.location());
    try {
      if (!output.getFileSystem(session.newHadoopConf()).exists(output)) {
        throw new IOException(
            "Another job replaced %s at the same time, and %s was deleted. Run the job again."
                .formatted(table.identifier(), output));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the new files in {@code output}, which the drop of a managed table would delete. */
  private void dropReplacedTable(ReplacedTable old, Path output) {
    String database = old.entry().database();
    String name = old.entry().identifier().table();
    if (!old.ownedDirectories().isEmpty() && !old.isOverlapping(output)) {
      super.dropTable(database, name, /* ignoreIfNotExists= */ true, /* purge= */ false);
    } else if (unwrapped().getClass().getName().equals(HIVE_CATALOG_CLASS)) {
      sharedCatalog.postToAll(new DropTablePreEvent(database, name));
      dropHiveEntry(database, name);
      sharedCatalog.postToAll(new DropTableEvent(database, name));
    } else {
      // Spark's in-memory catalog, which no other driver shares.
      super.alterTable(
          ScalaCalls.copyWith(old.entry(), CatalogTableType.class, CatalogTableType.EXTERNAL()));
      super.dropTable(database, name, /* ignoreIfNotExists= */ true, /* purge= */ false);
    }
  }

  /**
   * Drops an entry with {@code deleteData=false}, which Spark does not expose. So no file is
   * deleted even if another driver has just put a managed entry under that name.
   */
  private void dropHiveEntry(String database, String name) {
    Function0<Object> drop =
        () -> {
          try {
            Object hive =
                Thread.currentThread()
                    .getContextClassLoader()
                    .loadClass("org.apache.hadoop.hive.ql.metadata.Hive")
                    .getMethod("get")
                    .invoke(null);
            return ScalaCalls.callMethod(
                hive,
                "dropTable",
                database,
                name, /* deleteData */
                false, /* ignoreUnknown */
                true);
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot get the client of the Hive metastore", e);
          }
        };
    ScalaCalls.callMethod(ScalaCalls.callMethod(unwrapped(), "client"), "withHiveState", drop);
  }

  private Optional<ReplacedTable> findReplacedTable(String catalogMethodName) {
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
