package io.listguard.verification.history;

import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link Call} through the public client. */
public final class ClientCalls {
  private ClientCalls() {}

  /** The future fails only if the client throws something other than {@link ListGuardException}. */
  public static CompletableFuture<Result> executeCall(ListGuardClient client, Call call) {
    return recoverFailure(sendCall(client, call));
  }

  /** Turns a {@link ListGuardException} of {@code result} into a result. */
  public static CompletableFuture<Result> recoverFailure(CompletableFuture<Result> result) {
    return Futures.recover(
        result,
        ListGuardException.class,
        failure -> CompletableFuture.completedFuture(convertFailure(failure)));
  }

  private static CompletableFuture<Result> sendCall(ListGuardClient client, Call call) {
    if (call instanceof Call.ConditionalPut put) {
      return sendConditionalPut(client, put);
    }
    if (call instanceof Call.Mutation mutation) {
      return sendMutation(client, mutation).thenApply(unused -> new Result.Applied());
    }
    if (call instanceof Call.ListDirectory list) {
      ListOptions options = list.recursive() ? ListOptions.RECURSIVE : ListOptions.CHILDREN;
      return client
          .listAsync(
              list.path(), options.withPageSize(list.pageSize()).withStartAfter(list.startAfter()))
          .thenApply(ClientCalls::convertListing);
    }
    if (call instanceof Call.Read) {
      return client
          .getAsync(call.path())
          .thenApply(bytes -> new Result.FoundFile(bytes.length, Content.computeEtag(bytes)));
    }
    return client.lookupAsync(call.path()).thenApply(ClientCalls::convertInfo);
  }

  /** Only for this call does {@code PRECONDITION_FAILED} describe the state of the namespace. */
  private static CompletableFuture<Result> sendConditionalPut(
      ListGuardClient client, Call.ConditionalPut put) {
    CompletableFuture<Result> result =
        client
            .putAsync(
                put.path(), put.content().toBytes(), CreateOptions.ifMatch(put.expectedEtag()))
            .thenApply(unused -> new Result.Applied());
    return Futures.recover(
        result,
        ListGuardException.class,
        failure ->
            failure.getCode() == ErrorCode.PRECONDITION_FAILED
                ? CompletableFuture.completedFuture(new Result.Rejected(failure.getCode()))
                : result);
  }

  private static CompletableFuture<?> sendMutation(ListGuardClient client, Call.Mutation mutation) {
    if (mutation instanceof Call.Put put) {
      CreateOptions options = put.overwrite() ? CreateOptions.OVERWRITE : CreateOptions.EXCLUSIVE;
      return client.putAsync(put.path(), put.content().toBytes(), options);
    }
    if (mutation instanceof Call.CreateDirectory) {
      return client.createDirectoryAsync(mutation.path());
    }
    var batch = new Batch();
    addToBatch(mutation, batch);
    return client.applyAsync(batch);
  }

  private static void addToBatch(Call.Mutation mutation, Batch batch) {
    if (mutation instanceof Call.Rename rename) {
      batch.rename(rename.path(), rename.destination(), rename.overwrite());
    } else if (mutation instanceof Call.Delete delete) {
      batch.delete(
          delete.path(),
          delete.recursive() ? DeleteMode.RECURSIVE : DeleteMode.FILE_OR_EMPTY_DIRECTORY);
    } else {
      ((Call.AtomicBatch) mutation).steps().forEach(step -> addToBatch(step, batch));
    }
  }

  private static Result convertInfo(FileInfo info) {
    return info.isDirectory()
        ? new Result.FoundDirectory()
        : new Result.FoundFile(info.length(), info.etag());
  }

  public static Result convertListing(Listing listing) {
    return listing.isFile()
        ? new Result.Rejected(ErrorCode.NOT_A_DIRECTORY)
        : new Result.Listed(
            listing.stream().map(entry -> new ListedEntry(entry.toKey(), entry.length())).toList());
  }

  private static Result convertFailure(ListGuardException failure) {
    if (failure instanceof OutcomeUnknownException) {
      return new Result.Unknown();
    }
    return switch (failure.getCode()) {
      case NOT_FOUND,
          ALREADY_EXISTS,
          NOT_A_DIRECTORY,
          IS_A_DIRECTORY,
          DIRECTORY_NOT_EMPTY,
          INVALID_ARGUMENT ->
          new Result.Rejected(failure.getCode());
      default -> new Result.Refused(failure.getCode());
    };
  }
}
