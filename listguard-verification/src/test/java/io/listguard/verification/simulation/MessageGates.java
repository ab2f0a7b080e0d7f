package io.listguard.verification.simulation;

import io.listguard.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Delays chosen messages until they are released, as a stalled thread of their sender would. */
final class MessageGates {
  /**
   * A request or its reply.
   *
   * @param kind the body case of a peer or client request, or the method of a store request
   * @param key the key or prefix of a store request, and otherwise empty
   */
  record Message(String kind, String key, boolean reply) {
    static Message ofKind(Enum<?> bodyCase) {
      return new Message(bodyCase.getDeclaringClass().getName() + bodyCase.name(), "", false);
    }

    static Message ofListing(String prefix) {
      return new Message("listObjects", prefix, false);
    }

    boolean isListing() {
      return equals(ofListing(key));
    }

    Message toReply() {
      return new Message(kind, key, true);
    }
  }

  /** Delays the matching messages. */
  final class Gate {
    private final Predicate<Message> matcher;
    private final int maxMessageCount;
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private int messageCount;

    private Gate(Predicate<Message> matcher, int maxMessageCount) {
      this.matcher = matcher;
      this.maxMessageCount = maxMessageCount;
    }

    boolean hasMessages() {
      return messageCount > 0;
    }

    /** Lets later messages pass. Those already delayed still wait for {@link #releaseMessages}. */
    void stopMatching() {
      gates.remove(this);
    }

    void releaseMessages() {
      stopMatching();
      released.complete(null);
    }
  }

  private final List<Gate> gates = new ArrayList<>();

  Gate delayNext(Message message) {
    return addGate(message::equals, 1);
  }

  Gate delayAll(Predicate<Message> matcher) {
    return addGate(matcher, Integer.MAX_VALUE);
  }

  Gate addGate(Predicate<Message> matcher, int maxMessageCount) {
    var gate = new Gate(matcher, maxMessageCount);
    gates.add(gate);
    return gate;
  }

  <T> CompletableFuture<T> sendRequest(
      Scheduler sender, Message request, Supplier<CompletableFuture<T>> transport) {
    if (gates.isEmpty()) {
      return transport.get();
    }
    return passGates(sender, request)
        .thenCompose(unused -> transport.get())
        .thenCompose(reply -> passGates(sender, request.toReply()).thenApply(unused -> reply));
  }

  private CompletableFuture<Void> passGates(Scheduler sender, Message message) {
    for (Gate gate : gates) {
      if (gate.messageCount < gate.maxMessageCount && gate.matcher.test(message)) {
        gate.messageCount++;
        return gate.released.thenRunAsync(() -> {}, sender);
      }
    }
    return CompletableFuture.completedFuture(null);
  }
}
