package dev.tuvalu.acceptance;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.google.common.collect.ImmutableSet;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tuvalu");

    private static final String[] PROTOCOLS =
            listPackages("log", "ingest", "shard", "trainer", "serving", "controller", "monitoring");

    private static final ImmutableSet<String> NONDETERMINISTIC_CALLS = ImmutableSet.of(
            "java.lang.System.nanoTime",
            "java.lang.System.currentTimeMillis",
            "java.lang.System.identityHashCode",
            "java.lang.Math.random",
            "java.lang.Thread.sleep",
            "java.lang.Thread.start",
            "java.lang.Thread.ofPlatform",
            "java.lang.Thread.ofVirtual",
            "java.time.Instant.now",
            "java.util.UUID.randomUUID",
            "java.util.concurrent.CompletableFuture.orTimeout",
            "java.util.concurrent.CompletableFuture.completeOnTimeout",
            "java.util.concurrent.CompletableFuture.delayedExecutor");

    @Test
    void modulesDependOnlyOnLowerLayers() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("api")
                .definedBy(listPackages("api"))
                .layer("client")
                .definedBy(listPackages("client"))
                .layer("core")
                .definedBy(listPackages("core"))
                .layer("request")
                .definedBy(listPackages("request"))
                .layer("computation")
                .definedBy(listPackages("table", "model", "workload"))
                .layer("protocols")
                .definedBy(PROTOCOLS)
                .layer("adapters")
                .definedBy(listPackages("storage", "transport", "frontend"))
                .layer("node")
                .definedBy(listPackages("node"))
                .layer("testkit")
                .definedBy(listPackages("testkit"))
                .layer("simulation")
                .definedBy(listPackages("simulation"))
                .layer("tools")
                .definedBy(listPackages("dataset", "replay", "loadgen"))
                .layer("snapshot")
                .definedBy(listPackages("snapshot"))
                .layer("kafka")
                .definedBy(listPackages("kafka"))
                .layer("cli")
                .definedBy(listPackages("cli"))
                .whereLayer("api")
                .mayNotAccessAnyLayer()
                .whereLayer("client")
                .mayOnlyAccessLayers("api")
                .whereLayer("core")
                .mayOnlyAccessLayers("api")
                .whereLayer("request")
                .mayOnlyAccessLayers("api", "core")
                .whereLayer("computation")
                .mayOnlyAccessLayers("api", "core")
                .whereLayer("protocols")
                .mayOnlyAccessLayers("api", "core", "computation")
                .whereLayer("adapters")
                .mayOnlyAccessLayers("api", "core", "request")
                .whereLayer("node")
                .mayOnlyAccessLayers("api", "core", "computation", "protocols", "adapters")
                .whereLayer("testkit")
                .mayOnlyAccessLayers("api", "core")
                .whereLayer("simulation")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("kafka")
                .mayOnlyAccessLayers("api", "client", "core", "request")
                .whereLayer("snapshot")
                .mayOnlyAccessLayers("api", "core", "computation", "protocols", "tools")
                .whereLayer("tools")
                .mayOnlyAccessLayers("api", "client", "core", "computation")
                .check(CLASSES);
    }

    @Test
    void modulesHaveNoCycles() {
        slices().matching("dev.tuvalu.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void storagePackagesHaveNoCycles() {
        slices().matching("dev.tuvalu.storage.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void protocolsDoNoInputOrOutput() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOLS)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.grpc..",
                        "io.netty..",
                        "org.apache.bookkeeper..",
                        "org.apache.zookeeper..",
                        "java.net..",
                        "java.nio.channels..",
                        "java.nio.file..")
                .check(CLASSES);
    }

    @Test
    void protocolsUseNoSystemClockThreadsOrGlobalRandomSource() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOLS)
                .should()
                .callMethodWhere(describe("the call is not deterministic", ArchitectureTest::isNondeterministic))
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\.time\\.Clock|java\\.util\\.Timer|java\\.security\\.SecureRandom"
                        + "|java\\.util\\.concurrent\\.(Executors|ForkJoinPool|.*ThreadPoolExecutor|ThreadLocalRandom)")
                .check(CLASSES);
    }

    @Test
    void clientUsesNoServerLibrary() {
        noClasses()
                .that()
                .resideInAnyPackage(listPackages("api", "client"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache..", "com.typesafe..", "io.micrometer..", "picocli..")
                .check(CLASSES);
    }

    private static boolean isNondeterministic(JavaCall<?> call) {
        return NONDETERMINISTIC_CALLS.contains(call.getTargetOwner().getName() + "." + call.getName());
    }

    private static String[] listPackages(String... modules) {
        return Arrays.stream(modules)
                .map(module -> "dev.tuvalu." + module + "..")
                .toArray(String[]::new);
    }
}
