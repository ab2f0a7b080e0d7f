package io.listguard.verification.scale;

import java.io.IOException;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javassist.ClassPool;
import javassist.CtClass;

/** A Java agent that removes one safeguard from an index node by replacing method bodies. */
public enum RemovedSafeguard {
  /** Renames and deletes leave no tombstone. */
  TOMBSTONES(new Patch("index.coordinator.Transaction", "putTombstone", "clearSlot($1); return;")),

  /** A tombstone is pruned at once, without checking the claims or the store, and not retained. */
  PRUNE_VERIFICATION(
      new Patch("bucket.ReconcilerConfig", "getDeleteDuration", "return Duration.ZERO;"),
      new Patch(
          "bucket.rows.RetainedTombstones",
          "findAll",
          "return CompletableFuture.completedFuture(com.google.common.collect.ImmutableListMultimap.of());"),
      new Patch("bucket.read.StoreClock", "isSettled", "if ($1 >= 0) return true;"),
      new Patch(
          "bucket.rows.RowFinder",
          "findUnreferenced",
          "return CompletableFuture.completedFuture($1);"),
      new Patch(
          "reconciler.prune.Pruner",
          "findUnlisted",
          "return CompletableFuture.completedFuture($2);"),
      new Patch(
          "reconciler.prune.Pruner",
          "findUnreadable",
          "return CompletableFuture.completedFuture($1);")),

  /** An import scans at once, instead of a lag bound after its request. */
  IMPORT_DELAY(new Patch("bucket.ReconcilerConfig", "lagBound", "return Duration.ZERO;"));

  private record Patch(String className, String methodName, String body) {}

  @SuppressWarnings("ImmutableEnumChecker") // Patch has only strings.
  private final List<Patch> patches;

  RemovedSafeguard(Patch... patches) {
    this.patches = List.of(patches);
  }

  /** Fails the JVM's start if a patched method no longer exists. */
  public static void premain(String safeguardName, Instrumentation instrumentation)
      throws Exception {
    ClassPool pool = ClassPool.getDefault();
    pool.importPackage("java.time");
    pool.importPackage("java.util.concurrent");
    for (Patch patch : valueOf(safeguardName).patches) {
      CtClass type = pool.get("io.listguard.server." + patch.className());
      type.defrost();
      // setBody() would compact the constant pool, which corrupts a record class.
      type.getDeclaredMethod(patch.methodName()).insertBefore("{" + patch.body() + "}");
      instrumentation.redefineClasses(
          new ClassDefinition(Class.forName(type.getName()), type.toBytecode()));
    }
  }

  /** Returns the JVM option. The jar has only a manifest, as nodes share the test's class path. */
  String createAgentOption(Path directory) throws IOException {
    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", RemovedSafeguard.class.getName());
    attributes.putValue("Can-Redefine-Classes", "true");
    Path jar = directory.resolve("agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return "-javaagent:" + jar + "=" + name();
  }
}
