package dev.tuvalu.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.log.OrphanLedgerDetector;
import dev.tuvalu.storage.common.PeriodicTask;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Runs the server that the configuration file in the first argument describes, until standard input closes. */
final class NodeMain {
    static final String READY_LINE = "node is ready";
    static final String PROBE_SUCCESS_LINE = "/readyz succeeds";
    static final String PROBE_FAILURE_PREFIX = "/readyz fails: ";
    static final String ROLLOVER_KEY = "test.rollover_interval";

    /** While this file exists in a storage node's data directory, an audit that has a finding blocks. */
    static final String BLOCK_AUDIT_FILE = "block-audit";

    static final String AUDIT_BLOCKED_LINE = "the audit is blocked";

    private NodeMain() {}

    static void main(String[] arguments) throws IOException {
        Config config = ConfigFactory.load(ConfigFactory.parseFile(new File(arguments[0])));
        CompletableFuture<Void> readiness;
        if (config.getString("node.role").equals("coordinator")) {
            CoordinatorServer server = CoordinatorServer.start(config);
            Runtime.getRuntime().addShutdownHook(new Thread(server::close));
            readiness = server.getReadiness();
        } else {
            StorageServer server = StorageServer.start(
                    config,
                    config.hasPath(ROLLOVER_KEY) ? config.getDuration(ROLLOVER_KEY) : Duration.ofMinutes(5),
                    (path, stored, ledgers) -> {
                        waitWhileAuditIsBlocked(Path.of(config.getString("node.data_directory"), BLOCK_AUDIT_FILE));
                        return OrphanLedgerDetector.selectOrphans(path, stored, ledgers);
                    });
            Runtime.getRuntime().addShutdownHook(new Thread(server::close));
            readiness = server.getReadiness();
            var printedReason = new AtomicReference<String>();
            PeriodicTask.start("readiness-log", Duration.ofMillis(100), () -> {
                String reason = server.getUnreadyReason();
                if (!reason.equals(printedReason.getAndSet(reason))) {
                    System.out.println(reason.isEmpty() ? PROBE_SUCCESS_LINE : PROBE_FAILURE_PREFIX + reason);
                }
            });
        }
        var _ = readiness.thenRun(() -> System.out.println(READY_LINE));
        var _ = System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    private static void waitWhileAuditIsBlocked(Path file) {
        if (Files.exists(file)) {
            System.out.println(AUDIT_BLOCKED_LINE);
        }
        while (Files.exists(file)) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
    }
}
