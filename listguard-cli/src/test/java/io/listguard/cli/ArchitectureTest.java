package io.listguard.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(
              location -> !location.contains("/proto/") && !location.contains("/wire/"))
          .importPackages("io.listguard");

  /** Each package may use only those before it. */
  private static final List<String> LAYERS =
      List.of(
          "common",
          "protocol",
          "objectstore",
          "server.storage",
          "server.replication",
          "server.index.format",
          "server.index.packed",
          "server.index.slots",
          "server.index.migration",
          "server.index.common",
          "server.index.sequencer",
          "server.index.coordinator",
          "server.index.partition",
          "server.namespace",
          "server.listing",
          "server.bucket.rows",
          "server.bucket.queue",
          "server.bucket.read",
          "server.bucket.marker",
          "server.bucket.write",
          "server.upload",
          "server.ownership",
          "server.importer",
          "server.inspection",
          "server.history",
          "server.reconciler",
          "server.admission",
          "server.rpc",
          "server.admin",
          "server.backup",
          "launcher",
          "verification",
          "cli");

  private static String[] toPatterns(List<String> packages) {
    return packages.stream().map(name -> "io.listguard." + name + "..").toArray(String[]::new);
  }

  private static void forbidDependencies(List<String> origins, List<String> targets) {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(origins))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns(targets))
        .check(CLASSES);
  }

  @Test
  void dependenciesPointOneWay() {
    slices().matching("io.listguard.(*)..").should().beFreeOfCycles().check(CLASSES);
    for (int i = 1; i < LAYERS.size(); i++) {
      forbidDependencies(List.of(LAYERS.get(i - 1)), LAYERS.subList(i, LAYERS.size()));
    }
  }

  @Test
  void clientsServerAndSimulatorShareOnlyProtocols() {
    forbidDependencies(List.of("client", "gateway"), List.of("server", "simulator"));
    forbidDependencies(List.of("server"), List.of("client", "simulator"));
    forbidDependencies(List.of("simulator"), List.of("client", "server"));
  }

  @Test
  void protocolCodeTakesTimeThreadsAndRandomnessFromItsScheduler() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPatterns(
                List.of(
                    "server.index",
                    "server.namespace",
                    "server.listing",
                    "server.bucket",
                    "server.upload",
                    "server.ownership",
                    "server.importer",
                    "server.inspection",
                    "server.history",
                    "server.reconciler")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\..*\\.(Thread|Executors|\\w*Random)")
        .check(CLASSES);
  }

  @Test
  void nothingDeserializesObjects() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.ObjectInputStream|.*\\.hessian\\..*")
        .check(CLASSES);
  }
}
