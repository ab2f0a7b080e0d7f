package io.listguard.server.namespace;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.CreateDirectory;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.RenameRows.Role;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Removal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rules of the namespace: turns the steps of a mutation into writes, or refuses them. */
final class MutationPlanner {
  /** The sender of a mutation. {@code principal} is its token id, and {@code waiter} can leave. */
  record Caller(
      String principal, boolean isGateway, io.listguard.server.index.common.Caller waiter) {}

  private final Scheduler scheduler;
  private final NamespaceListener listener;
  private final NamespaceService namespace;
  private final HistoryPlanner history;
  private final Index index;
  private final PathResolver paths;
  private final Transaction transaction;
  private final MutationInputs inputs;
  private final DirectWriterPlanner directWriters;
  private final long timestamp;
  private final long timeMillis;

  private final List<MutationStep> steps;
  private final ProtectedPaths protectedPaths;
  private final Set<Long> movedDirectoryIds = new HashSet<>();
  private final List<NamespacePath> removedDirectories = new ArrayList<>();
  private final Map<Long, NamespaceChange.Moved> directoryMoves = new LinkedHashMap<>();
  private final List<String> sourceKeys = new ArrayList<>();
  private final List<String> destinationKeys = new ArrayList<>();

  MutationPlanner(
      Scheduler scheduler,
      NamespaceService namespace,
      NamespaceListener listener,
      List<MutationStep> steps,
      Transaction transaction,
      HistoryPlanner history,
      long timestamp,
      ObservedAbsences absences) {
    this.scheduler = scheduler;
    this.namespace = namespace;
    this.history = history;
    this.listener = listener;
    this.index = namespace.getIndex();
    this.paths = namespace.getPaths();
    this.transaction = transaction;
    this.steps = steps;
    this.protectedPaths = namespace.getProtectedPaths();
    Removal.Kind emptyRemovalKind =
        steps.get(0) instanceof MutationStep.Deletion step
            ? getRemovalKind(step.request().getMarkerPolicy())
            : Removal.Kind.EMPTY_DIRECTORY;
    this.inputs =
        new MutationInputs(namespace, listener, emptyRemovalKind, transaction, timestamp, absences);
    this.directWriters = new DirectWriterPlanner(inputs, listener, steps, transaction, timestamp);
    this.timestamp = timestamp;
    this.timeMillis = scheduler.currentTimeMillis();
  }

  private static Removal.Kind getRemovalKind(Delete.MarkerPolicy policy) {
    return switch (policy) {
      case EMPTY_MARKER -> Removal.Kind.EMPTY_DIRECTORY;
      case ANY_MARKER -> Removal.Kind.NAMED_MARKER;
      case NO_MARKER, UNRECOGNIZED -> Removal.Kind.EMPTIED_PARENT;
    };
  }

  /** Fills the transaction and returns the response that holds if it commits. */
  CompletableFuture<MutationResponse> plan(
      List<MutationInputs.Operand> operands,
      Caller caller,
      @Nullable GuardChecker guard,
      boolean optimistic) {
    CompletableFuture<Void> loaded = inputs.load(operands, optimistic, caller.waiter());
    // A large batch must not be planned on the network thread that delivered its last read.
    return (steps.size() == 1 ? loaded : loaded.thenRunAsync(() -> {}, scheduler))
        .thenCompose(
            unused -> {
              CompletableFuture<MutationResponse> planned =
                  Futures.call(() -> planWithParents(caller.principal()))
                      .thenCompose(
                          response -> history.finishPlan(response, directoryMoves.values(), paths))
                      .thenCompose(response -> checkProtection(caller, response))
                      .thenCompose(response -> checkGuard(guard).thenApply(checked -> response));
              return Futures.recover(
                      planned,
                      RequestException.class,
                      refusal -> inputs.confirmObservations().thenCompose(confirmed -> planned))
                  .thenCompose(
                      response -> inputs.adoptObservedFiles().thenApply(adopted -> response))
                  .thenCompose(
                      response ->
                          directWriters.finishPlan(response, !removedDirectories.isEmpty()));
            });
  }

  private CompletableFuture<Void> checkGuard(@Nullable GuardChecker guard) {
    return guard == null
        ? CompletableFuture.completedFuture(null)
        : guard.checkMutation(
            transaction,
            steps.stream()
                .flatMap(step -> step.getOperands().stream())
                .map(operand -> inputs.getPosition(operand.path()))
                .toList(),
            steps.get(0) instanceof MutationStep.FileCreation step
                ? step.request().getFile().getEtag()
                : "");
  }

  /** Returns {@code response} unless the planned steps violate a protection. */
  private CompletableFuture<MutationResponse> checkProtection(
      Caller caller, MutationResponse response) {
    CompletableFuture<MutationResponse> checked =
        removedDirectories.isEmpty()
            ? CompletableFuture.completedFuture(response)
            : protectedPaths
                .checkRemovals(transaction, removedDirectories, timestamp)
                .thenApply(unused -> response);
    if (caller.isGateway()
        && steps.size() == 1
        && steps.get(0) instanceof MutationStep.Deletion step
        && step.request().getMarkerPolicy() != Delete.MarkerPolicy.NO_MARKER) {
      return checked
          .thenCompose(
              unused -> protectedPaths.checkS3Delete(transaction, step.target().path(), timestamp))
          .thenApply(unused -> response);
    }
    return checked;
  }

  private CompletableFuture<MutationResponse> planWithParents(String principal) {
    List<MutationInputs.Operand> operands = steps.get(0).getOperands();
    MutationInputs.Operand target = operands.get(operands.size() - 1);
    if (target.missingParentCount() == 0) {
      return planSteps(principal);
    }
    NamespacePath highest = target.toChildOfHandle().path();
    Entry existing = inputs.getEntry(inputs.getPosition(highest));
    if (existing != null) {
      throw existing.hasFile()
          ? NamespaceErrors.create(ErrorCode.NOT_A_DIRECTORY, highest)
          : new RequestException(ErrorCode.DIRECTORY_MOVED, "Directory " + highest + " exists now");
    }
    return index
        .allocateNumbers(target.missingParentCount())
        .thenCompose(
            firstNumber -> {
              for (int i = 0; i < target.missingParentCount(); i++) {
                NamespacePath path = target.path().getAncestor(highest.getNames().size() + i);
                inputs.addParent(
                    addDirectory(inputs.getPosition(path), firstNumber + i, MarkerState.UNMARKED));
              }
              return planSteps(principal);
            })
        .thenApply(
            response ->
                response.toBuilder()
                    .setCreatedParentId(inputs.getPosition(target.path()).parent().getId())
                    .build());
  }

  private CompletableFuture<MutationResponse> planSteps(String principal) {
    if (steps.get(0) instanceof MutationStep.FileCreation step) {
      return createFile(inputs.getPosition(step.target().path()), step.request(), principal);
    }
    if (steps.get(0) instanceof MutationStep.DirectoryCreation step) {
      return createDirectory(inputs.getPosition(step.target().path()), step.request());
    }
    if (steps.get(0) instanceof MutationStep.Deletion step
        && step.request().getRemovedChildNamesCount() > 0) {
      return deleteEmptiedDirectory(inputs.getPosition(step.target().path()), step.request());
    }
    if (steps.get(0) instanceof MutationStep.Undeletion step) {
      return new UndeletePlanner(
              namespace, this, inputs, history, transaction, step.request(), timestamp)
          .plan()
          .thenCompose(this::moveImports);
    }
    deleteAndRename();
    return moveImports(MutationResponse.getDefaultInstance());
  }

  private CompletableFuture<MutationResponse> moveImports(MutationResponse response) {
    return listener
        .moveImports(transaction, directoryMoves.values(), paths)
        .thenApply(unused -> response);
  }

  private CompletableFuture<MutationResponse> createFile(
      Position position, CreateFile request, String principal) {
    FilePlanner.CreationPlan plan =
        FilePlanner.planCreation(
            position, inputs.getEntry(position), request, timeMillis, listener.estimateStoreTime());
    if (plan.overwrite() != null) {
      applyRemoval(plan.overwrite());
    }
    return listener
        .checkUpload(transaction, position, request.getFile(), principal, timestamp)
        .thenApply(
            unused -> {
              applyCreation(plan.creation());
              return plan.toResponse();
            });
  }

  private CompletableFuture<MutationResponse> createDirectory(
      Position position, CreateDirectory request) {
    Entry existing = inputs.getEntry(position);
    if (existing != null && request.getMarked() && request.getAcceptExisting()) {
      if (existing.hasFile()) {
        throw NamespaceErrors.create(ErrorCode.NOT_A_DIRECTORY, position.toPath());
      }
      setMarkerState(position, existing, MarkerState.MARKED);
      return CompletableFuture.completedFuture(MutationResponse.getDefaultInstance());
    }
    if (existing != null) {
      throw NamespaceErrors.create(ErrorCode.ALREADY_EXISTS, position.toPath());
    }
    return index
        .allocateNumbers(1)
        .thenApply(
            number -> {
              MarkerState state = request.getMarked() ? MarkerState.MARKED : MarkerState.UNMARKED;
              long id = addDirectory(position, number, state).getId();
              return MutationResponse.newBuilder()
                  .setModificationTimeMillis(timeMillis)
                  .setCreatedDirectory(position.parent().toHandle(timestamp).setDirectoryId(id))
                  .build();
            });
  }

  private void setMarkerState(Position position, Entry entry, MarkerState state) {
    DirectoryEntry.Builder directory = entry.getDirectory().toBuilder().setMarkerState(state);
    if (state == MarkerState.MARKER_DELETED && DirectoryIds.isBacked(directory.getDirectoryId())) {
      directory.setMarkerDeletedEpochSecond(listener.estimateStoreTime().latestSecond());
      transaction.recordRemovalSecond(directory.getMarkerDeletedEpochSecond());
    }
    if (!directory.build().equals(entry.getDirectory())) {
      // Nodes cache a directory's entry until it moves.
      recordMove(entry);
      inputs.setEntry(position, entry.toBuilder().setDirectory(directory).build());
    }
  }

  IndexedDirectory addDirectory(Position position, long number, MarkerState state) {
    SlotKey slot = position.toSlotKey();
    long id = DirectoryIds.create(number, /* backed= */ false, transaction.getPartition(slot));
    PathResolver.putLink(transaction, id, slot);
    Entry entry =
        Entry.newBuilder()
            .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(id).setMarkerState(state))
            .setModificationTimeMillis(timeMillis)
            .build();
    applyCreation(new NamespaceChange.Created(position, entry));
    return position.parent().resolveChild(position.name(), entry);
  }

  private void applyCreation(NamespaceChange.Created created) {
    inputs.setEntry(created.position(), history.planCreation(created.position(), created.entry()));
    listener.recordChange(transaction, created);
    recordHiddenPrefix(created.position(), created.entry());
  }

  private void recordHiddenPrefix(Position position, Entry entry) {
    if (entry.hasDirectory() && inputs.showsDirectWrites(position.parent())) {
      directWriters.addHiddenPrefix(
          new NamespaceChange.PrefixHidden(
              position,
              entry.getDirectory().getDirectoryId(),
              listener.estimateStoreTime().latestSecond()));
    }
  }

  private void deleteAndRename() {
    List<Position> destinations = new ArrayList<>();
    for (MutationStep step : steps) {
      if (step instanceof MutationStep.Deletion deletion) {
        delete(inputs.getPosition(deletion.target().path()), deletion.request());
      } else if (step instanceof MutationStep.Move move) {
        Position destination = inputs.getPosition(move.destination().path());
        destinations.add(destination);
        rename(inputs.getPosition(move.source().path()), destination, move.overwrite());
      }
    }
    if (!destinations.isEmpty()) {
      int partition = transaction.getPartition(destinations.get(0).toSlotKey());
      RenameLog.recordKeys(transaction, partition, Role.SOURCE, sourceKeys);
      RenameLog.recordKeys(transaction, partition, Role.DESTINATION, destinationKeys);
    }
    // With the path checks at commit, this also rules out a cycle from concurrent renames.
    for (Position destination : destinations) {
      if (!Collections.disjoint(movedDirectoryIds, destination.parent().pathIds())) {
        throw new RequestException(
            ErrorCode.INVALID_ARGUMENT,
            "Destination "
                + destination.toPath()
                + " is under a directory that is being renamed or deleted");
      }
    }
  }

  private void delete(Position position, Delete request) {
    Entry entry = getExisting(position);
    if (entry.hasFile()) {
      applyRemoval(
          FilePlanner.planDeletion(position, entry, request, listener.estimateStoreTime()));
      return;
    }
    if (request.getExpectedDirectoryId() != 0
        && request.getExpectedDirectoryId() != entry.getDirectory().getDirectoryId()) {
      throw NamespaceErrors.create(ErrorCode.PRECONDITION_FAILED, position.toPath());
    }
    if (request.getMarkerPolicy() == Delete.MarkerPolicy.ANY_MARKER
        && !inputs.isEmpty(entry.getDirectory())) {
      setMarkerState(position, entry, MarkerState.MARKER_DELETED);
      return;
    }
    checkRemovable(position, entry, request.getExpectedKind(), request.getRecursive());
    if (request.hasExpectedEtag()) {
      throw NamespaceErrors.create(ErrorCode.PRECONDITION_FAILED, position.toPath());
    }
    remove(position, entry, request.getRecursive(), /* replaced= */ false);
  }

  private CompletableFuture<MutationResponse> deleteEmptiedDirectory(
      Position position, Delete request) {
    DirectoryEntry directory = getExisting(position).getDirectory();
    delete(position, request);
    return inputs
        .hasRecentRemoval(directory, request.getRemovedChildNamesList())
        .thenApply(
            removed -> {
              if (!removed) {
                throw new RequestException(
                    ErrorCode.PRECONDITION_FAILED,
                    "None of removed_child_names was recently in " + position.toPath());
              }
              return MutationResponse.getDefaultInstance();
            });
  }

  private void rename(Position source, Position destination, boolean overwrite) {
    Entry entry = getExisting(source);
    Entry existing = inputs.getEntry(destination);
    if (existing != null) {
      if (!overwrite) {
        throw NamespaceErrors.create(ErrorCode.ALREADY_EXISTS, destination.toPath());
      }
      if (source.toSlotKey().equals(destination.toSlotKey())) {
        return;
      }
      checkRemovable(
          destination,
          existing,
          entry.hasFile() ? Delete.Kind.FILE : Delete.Kind.DIRECTORY,
          /* recursive= */ false);
      remove(destination, existing, /* recursive= */ false, /* replaced= */ true);
    }
    moveEntry(source, destination, entry, history.findHolders(source, entry));
    String suffix = entry.hasDirectory() ? "/" : "";
    sourceKeys.add(source.toPath().toKey() + suffix);
    destinationKeys.add(destination.toPath().toKey() + suffix);
  }

  /** See {@link HistoryPlanner#planMove} for {@code holders}. */
  void moveEntry(Position source, Position destination, Entry entry, NavigableSet<Long> holders) {
    Removal removal =
        listener
            .estimateStoreTime()
            .toRemoval(entry.hasFile() ? Removal.Kind.FILE : Removal.Kind.SUBTREE);
    if (entry.hasDirectory()) {
      PathResolver.putLink(transaction, recordMove(entry), destination.toSlotKey());
      removedDirectories.add(source.toPath());
    }
    Entry detached =
        history.planMove(
            source,
            destination,
            listener.detachEntry(transaction, source.toSlotKey(), entry),
            holders);
    Entry moved =
        markRenamed(
            source,
            destination,
            HistoryPlanner.excludeConcurrentWrites(destination, detached, removal),
            HistoryPlanner.getCoveredSecond(destination, entry, removal));
    inputs.setTombstone(source, removal);
    inputs.setEntry(destination, moved);
    var change = new NamespaceChange.Moved(source, destination, moved, removal);
    listener.recordChange(transaction, change);
    if (entry.hasDirectory()) {
      directoryMoves.merge(
          entry.getDirectory().getDirectoryId(),
          change,
          (first, last) ->
              new NamespaceChange.Moved(first.source(), destination, moved, first.removal()));
    }
    recordHiddenPrefix(destination, moved);
  }

  /** Records which of the objects at the keys that {@code entry} leaves still belong to it. */
  private Entry markRenamed(Position source, Position destination, Entry entry, long second) {
    Entry.Builder renamed = entry.toBuilder().setRenameTimeMillis(timeMillis);
    if (entry.hasDirectory()) {
      DirectoryEntry.Builder directory = renamed.getDirectoryBuilder();
      directory
          .setRenameToken(scheduler.getRandom().nextLong())
          .clearRenameEpochSeconds()
          .addAllRenameEpochSeconds(
              source
                  .parent()
                  .getRenameDates()
                  .descendTo(entry.getDirectory())
                  .addLater(List.of(second))
                  .seconds());
      if (DirectoryIds.isBacked(directory.getDirectoryId())) {
        directory.setCutoffEpochSecond(
            source.parent().getCutoffAfterRemoval(entry.getDirectory(), second));
        IndexedDirectory before = source.parent().resolveChild(source.name(), entry);
        // A departure in the second of the return covers no further write.
        boolean departs =
            source.toPath().toPrefix().equals(directory.getBackingPrefix())
                && before.getRenameDates().findFirstRename(second) == 0;
        long departureSecond = departs ? second : before.getDepartureSecond();
        directory
            .setDepartureEpochSecond(departureSecond)
            .clearEarlierDepartureEpochSeconds()
            .addAllEarlierDepartureEpochSeconds(before.findDeparturesBefore(departureSecond));
      }
    } else {
      KeyAbsence.find(source, entry).writeTo(renamed.getFileBuilder());
      long earlier =
          source.hasKey(entry.getFile().getObjectKey())
              ? 0
              : source.parent().getRenameSecond(entry);
      renamed
          .getFileBuilder()
          .setRenameEpochSecond(earlier == 0 ? second : earlier)
          .setRollbackEpochSecond(destination.hasKey(entry.getFile().getObjectKey()) ? second : 0)
          .clearArrivalTimestamp();
    }
    return renamed.build();
  }

  private Entry getExisting(Position position) {
    Entry entry = inputs.getEntry(position);
    if (entry == null) {
      history.getTable().checkWritable(position.toPath());
      throw NamespaceErrors.create(ErrorCode.NOT_FOUND, position.toPath());
    }
    return entry;
  }

  private void checkRemovable(
      Position position, Entry entry, Delete.Kind expectedKind, boolean recursive) {
    if (entry.hasFile() && expectedKind == Delete.Kind.DIRECTORY) {
      throw NamespaceErrors.create(ErrorCode.NOT_A_DIRECTORY, position.toPath());
    }
    if (entry.hasDirectory() && expectedKind == Delete.Kind.FILE) {
      throw NamespaceErrors.create(ErrorCode.IS_A_DIRECTORY, position.toPath());
    }
    if (entry.hasDirectory() && !recursive && !inputs.isEmpty(entry.getDirectory())) {
      throw NamespaceErrors.create(ErrorCode.DIRECTORY_NOT_EMPTY, position.toPath());
    }
  }

  private void remove(Position position, Entry entry, boolean recursive, boolean replaced) {
    StoreTime storeTime = listener.estimateStoreTime();
    if (entry.hasFile()) {
      applyRemoval(FilePlanner.planRemoval(position, entry, storeTime, replaced));
      return;
    }
    Removal.Kind kind =
        recursive ? Removal.Kind.SUBTREE : inputs.getEmptyRemovalKind(entry.getDirectory());

    applyRemoval(new NamespaceChange.Removed(position, entry, storeTime.toRemoval(kind), replaced));
  }

  private void applyRemoval(NamespaceChange.Removed removed) {
    Position position = removed.position();
    Entry entry = removed.entry();
    Optional<Position> retained = history.planRetention(removed);
    if (retained.isPresent()) {
      moveEntry(position, retained.get(), entry, history.findHolders(position, entry));
      return;
    }
    if (entry.hasDirectory()) {
      if (removed.removal().getKind() == Removal.Kind.SUBTREE) {
        directWriters.recordSubtreeDelete();
      }
      PathResolver.deleteLink(transaction, recordMove(entry));
      removedDirectories.add(position.toPath());
    }
    inputs.setTombstone(position, removed.removal());
    listener.recordChange(transaction, removed);
  }

  private long recordMove(Entry entry) {
    long id = entry.getDirectory().getDirectoryId();
    transaction.recordInvalidation(id);
    movedDirectoryIds.add(id);
    return id;
  }
}
