package io.listguard.verification.scale;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import com.sun.jdi.BooleanValue;
import com.sun.jdi.Bootstrap;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.connect.ListeningConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.listguard.launcher.ClusterProcess;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;

/**
 * Suspends an index node at a step of two-phase commit through the JDK's debug interface, so that
 * the product needs no crash points. The node connects to this process and opens no debug port.
 */
final class Debugger implements AutoCloseable {
  private static final String COORDINATOR_CLASS =
      "io.listguard.server.index.coordinator.TwoPhaseCommit";
  private static final long TIMEOUT_MILLIS = 60_000;

  /** The states of a coordinator, each identified by the method that it enters next. */
  enum CommitStep {
    PLANNED("prepare"),
    PREPARES_SENT("commitAfter"),
    OUTCOME_RECORDED("resolve");

    private final String methodName;

    CommitStep(String methodName) {
      this.methodName = methodName;
    }
  }

  private final ListeningConnector connector =
      Bootstrap.virtualMachineManager().listeningConnectors().stream()
          .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketListen"))
          .findFirst()
          .orElseThrow();
  private final ClusterProcess node;
  private VirtualMachine machine;

  /** Restarts {@code node} with the debug agent. */
  Debugger(ClusterProcess node) throws IOException {
    this.node = node;
    node.stop();
    machine = startAndAttach();
  }

  /** Starts the node again after it was killed. */
  void restartNode() throws IOException {
    machine = startAndAttach();
  }

  private VirtualMachine startAndAttach() throws IOException {
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    Objects.requireNonNull(arguments.get("localAddress")).setValue("127.0.0.1");
    Objects.requireNonNull(arguments.get("timeout")).setValue(String.valueOf(TIMEOUT_MILLIS));
    try {
      int port = HostAndPort.fromString(connector.startListening(arguments)).getPort();
      try {
        node.setEnvironment(
            Map.of(
                "JAVA_TOOL_OPTIONS",
                "-agentlib:jdwp=transport=dt_socket,suspend=n,address=127.0.0.1:" + port));
        node.start();
        VirtualMachine attached = connector.accept(arguments);
        node.awaitReady();
        return attached;
      } finally {
        node.setEnvironment(Map.of());
        connector.stopListening(arguments);
      }
    } catch (IllegalConnectorArgumentsException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Runs {@code startMutation}, and returns once its coordinator is suspended at {@code step}. */
  void suspendAt(CommitStep step, Runnable startMutation) throws InterruptedException {
    ReferenceType type = machine.classesByName(COORDINATOR_CLASS).get(0);
    BreakpointRequest breakpoint =
        machine
            .eventRequestManager()
            .createBreakpointRequest(type.methodsByName(step.methodName).get(0).location());
    breakpoint.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    breakpoint.enable();
    startMutation.run();
    var stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().toMillis() < TIMEOUT_MILLIS) {
      EventSet events = machine.eventQueue().remove(TIMEOUT_MILLIS);
      if (events != null) {
        if (events.eventIterator().next() instanceof BreakpointEvent event
            && breakpoint.equals(event.request())
            && isForeground(event)) {
          machine.eventRequestManager().deleteEventRequest(breakpoint);
          return;
        }
        events.resume();
      }
    }
    throw new ViolationException(Violation.Kind.INCONCLUSIVE, node + " did not reach " + step);
  }

  private static boolean isForeground(BreakpointEvent event) {
    try {
      ObjectReference coordinator = event.thread().frame(0).thisObject();
      var background = coordinator.getValue(coordinator.referenceType().fieldByName("background"));
      return !((BooleanValue) background).value();
    } catch (IncompatibleThreadStateException e) {
      throw new IllegalStateException(e);
    }
  }

  void resumeNode() {
    machine.resume();
  }

  @Override
  public void close() {
    if (node.isRunning()) {
      machine.dispose();
    }
  }
}
