package io.listguard.cli;

import io.listguard.client.OutcomeUnknownException;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;

/** Turns a command's exception into one line on standard error and an exit status. */
final class FailureHandler implements CommandLine.IExecutionExceptionHandler {
  private static final int OUTCOME_UNKNOWN = 3;

  /** The JDK gives these exceptions only a path as their message. */
  private static final Map<Class<?>, String> FILE_ERRORS =
      Map.of(
          NoSuchFileException.class, "No such file or directory",
          AccessDeniedException.class, "Permission denied",
          FileAlreadyExistsException.class, "File exists");

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, CommandLine.ParseResult unused) {
    Throwable failure = Futures.unwrap(exception);
    if (failure instanceof UncheckedIOException && failure.getCause() != null) {
      failure = failure.getCause();
    }
    if (!(failure instanceof IOException
        || failure instanceof RequestException
        || failure instanceof IllegalArgumentException)) {
      failure.printStackTrace(command.getErr());
    } else if (!"Broken pipe".equals(failure.getMessage())) {
      command
          .getErr()
          .println(command.getCommandSpec().qualifiedName() + ": " + describeFailure(failure));
    }
    if (failure instanceof OutcomeUnknownException) {
      return OUTCOME_UNKNOWN;
    }
    return failure instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static String describeFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof FileSystemException error && error.getReason() == null) {
      Class<?> type = error.getClass();
      return message + ": " + FILE_ERRORS.getOrDefault(type, type.getSimpleName());
    }
    return message;
  }
}
