package io.listguard.server.admin;

import io.listguard.protocol.wire.ResourceUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;

/** Measures the CPU time, memory and disk space of this process. It blocks on the file system. */
public record ResourceMeter(Path dataDirectory) {
  private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");

  ResourceUsage measureUsage() {
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    try {
      return ResourceUsage.newBuilder()
          .setCpuMillis(cpuTime.toMillis())
          .setResidentBytes(readMemoryBytes("VmRSS:"))
          .setPeakResidentBytes(readMemoryBytes("VmHWM:"))
          .setDiskBytes(measureDiskBytes(dataDirectory.toRealPath()))
          .setLogBytes(measureDiskBytes(dataDirectory.resolve("log")))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long readMemoryBytes(String fieldLabel) throws IOException {
    if (!Files.exists(PROCESS_STATUS_FILE)) {
      return 0;
    }
    try (var status = new Scanner(PROCESS_STATUS_FILE, StandardCharsets.UTF_8)) {
      return status.findWithinHorizon(fieldLabel, 0) == null ? 0 : status.nextLong() * 1024;
    }
  }

  /** Counts the hard links of checkpoints once, and skips files that are deleted meanwhile. */
  private static long measureDiskBytes(Path directory) throws IOException {
    Map<Object, Long> sizesByFileKey = new HashMap<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizesByFileKey.put(attributes.fileKey(), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return sizesByFileKey.values().stream().mapToLong(Long::longValue).sum();
  }
}
