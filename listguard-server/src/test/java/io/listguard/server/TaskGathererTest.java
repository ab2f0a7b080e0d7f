package io.listguard.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TaskGathererTest {
  private final Queue<Runnable> poolTasks = new ArrayDeque<>();
  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private final TaskGatherer gatherer = new TaskGatherer(poolTasks::add, ticks::add);
  private final List<String> events = new ArrayList<>();

  @Test
  void tasksOfOneIntervalAndTheirContinuationsShareOnePoolTask() {
    gatherer.execute(() -> addTask("continuation"));
    addTask("second");
    assertThat(poolTasks).isEmpty();

    ticks.remove().run();
    poolTasks.remove().run();
    ticks.remove().run();

    assertThat(events).containsExactly("second", "continuation");
    assertThat(poolTasks).isEmpty();
    assertThat(ticks).isEmpty();
  }

  @Test
  void taskBehindTwoLongOnesReachesThePoolAtTheThirdTick() {
    Runnable runNextTick =
        () -> {
          ticks.remove().run();
          poolTasks.remove().run();
          events.add("long task ended");
        };
    gatherer.execute(runNextTick);
    gatherer.execute(runNextTick);
    addTask("short");

    ticks.remove().run();
    poolTasks.remove().run();

    assertThat(events).containsExactly("short", "long task ended", "long task ended");
  }

  @Test
  void burstReachesThePoolWithoutATick() {
    for (int index = 0; index <= TaskGatherer.MAX_GATHERED_COUNT; index++) {
      addTask("burst");
    }

    assertThat(poolTasks).hasSize(TaskGatherer.MAX_GATHERED_COUNT + 1);
  }

  @Test
  void failedTaskDoesNotStopTheOthers() {
    for (int round = 0; round < 3; round++) {
      gatherer.execute(
          () -> {
            throw new IllegalStateException("injected");
          });
      addTask("next");
      ticks.remove().run();
      assertThatThrownBy(poolTasks.remove()::run).hasMessage("injected");

      ticks.remove().run();
      poolTasks.remove().run();
    }

    assertThat(events).containsExactly("next", "next", "next");
  }

  private void addTask(String name) {
    gatherer.execute(() -> events.add(name));
  }
}
