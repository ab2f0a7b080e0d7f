package io.listguard.server.backup;

import com.google.common.base.Throwables;
import io.listguard.common.Futures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;

/** Runs blocking tasks, and those that they return, a few at a time and the newest first. */
final class TaskRunner {
  private static final int MAX_LOCAL_TASK_COUNT = 16;

  interface Task {
    /** Returns the tasks that follow from this one. */
    List<Task> run() throws IOException;
  }

  private final ExecutorCompletionService<List<Task>> completions;
  private final Deque<Task> pending = new ArrayDeque<>();
  private final int maxRunningCount;
  private int runningCount;

  TaskRunner(Executor executor) {
    this(executor, MAX_LOCAL_TASK_COUNT);
  }

  private TaskRunner(Executor executor, int maxRunningCount) {
    completions = new ExecutorCompletionService<>(executor);
    this.maxRunningCount = maxRunningCount;
  }

  /** Returns a runner with enough tasks to keep {@code workers} busy. */
  static TaskRunner withWorkers(Executor executor, WorkerPool workers) {
    return new TaskRunner(executor, MAX_LOCAL_TASK_COUNT + workers.getWorkerCount());
  }

  /** Returns once {@code task} has started. Throws the failure of an earlier task. */
  void startTask(Task task) throws IOException {
    pending.push(task);
    runUntilAtMost(maxRunningCount);
  }

  void awaitTasks() throws IOException {
    runUntilAtMost(0);
  }

  private void runUntilAtMost(int unfinishedCount) throws IOException {
    while (!pending.isEmpty() || runningCount > unfinishedCount) {
      if (!pending.isEmpty() && runningCount < maxRunningCount) {
        var unused = completions.submit(pending.pop()::run);
        runningCount++;
      } else {
        takeResult().forEach(pending::push);
        runningCount--;
      }
    }
  }

  private List<Task> takeResult() throws IOException {
    try {
      return completions.take().get();
    } catch (ExecutionException e) {
      Throwable cause = Futures.unwrap(e);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for a task");
    }
  }
}
