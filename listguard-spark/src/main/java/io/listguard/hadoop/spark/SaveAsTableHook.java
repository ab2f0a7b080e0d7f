package io.listguard.hadoop.spark;

import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.DataSourceRegister;
import scala.Option;

/**
 * Prepares a session without extensions, as in PySpark 3.5, before {@code saveAsTable} drops a
 * table. For a table in Hive format, Spark makes no file system call until then. But {@code
 * saveAsTable} first asks every registered data source for its name. This class is not a usable
 * data source.
 */
public final class SaveAsTableHook implements DataSourceRegister {
  private static final String SAVE_METHOD = "org.apache.spark.sql.DataFrameWriter.saveAsTable";
  private static final String ACTIVATION_METHOD = "org.apache.spark.sql.SparkSession.withActive";

  private static final ThreadLocal<Boolean> AWAITS_SESSION = ThreadLocal.withInitial(() -> false);

  /** The saving session is unknown until it becomes the active one, to resolve the old table. */
  @Override
  public String shortName() {
    if (SparkVersion.IS_TESTED && listCallers().contains(SAVE_METHOD)) {
      // A session that another thread creates resets the getter, so this does not rely on it.
      findActiveSession().ifPresent(unused -> SessionDefaults.configureResolvingSession());
      AWAITS_SESSION.set(true);
      SQLConf.setSQLConfGetter(SaveAsTableHook::getActiveSettings);
    }
    return "listguard-save-as-table-hook";
  }

  /** Returns what the getter that each session's constructor registers does. */
  private static SQLConf getActiveSettings() {
    if (AWAITS_SESSION.get()) {
      List<String> callers = listCallers();
      int saveIndex = callers.indexOf(SAVE_METHOD);
      if (saveIndex < 0) {
        AWAITS_SESSION.remove();
      } else if (callers.subList(0, saveIndex).contains(ACTIVATION_METHOD)) {
        AWAITS_SESSION.remove();
        SessionDefaults.configureResolvingSession();
      }
    }
    return findActiveSession()
        .map(session -> session.sessionState().conf())
        .orElseGet(SQLConf::getFallbackConf);
  }

  private static Optional<SparkSession> findActiveSession() {
    Option<SparkSession> session = SparkSession.getActiveSession();
    return session.isDefined() && !session.get().sparkContext().isStopped()
        ? Optional.of(session.get())
        : Optional.empty();
  }

  /** Returns the methods on this thread's stack, innermost first. */
  static List<String> listCallers() {
    return StackWalker.getInstance()
        .walk(
            stack ->
                stack.map(frame -> frame.getClassName() + "." + frame.getMethodName()).toList());
  }
}
