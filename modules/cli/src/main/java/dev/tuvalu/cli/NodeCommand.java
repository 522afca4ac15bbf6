package dev.tuvalu.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.cli.local.StopResult;
import dev.tuvalu.core.runtime.FatalErrors;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TlsSettings;
import dev.tuvalu.node.Configuration;
import dev.tuvalu.node.NodeRuntime;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground. Flags override the configuration.")
final class NodeCommand extends Subcommand {
    @Mixin
    private final ConfigOptions configOptions = new ConfigOptions();

    @Option(names = "--role", required = true, paramLabel = "ROLE", description = "${COMPLETION-CANDIDATES}.")
    private @Nullable NodeRole role;

    @Option(names = "--name", paramLabel = "NAME", description = "node.name. Default: ROLE-HOST-PORT.")
    private @Nullable String name;

    @Option(names = "--host", paramLabel = "HOST", description = "node.host: the address to advertise and listen on.")
    private @Nullable String host;

    @Option(names = "--port", paramLabel = "N", description = "node.port: the first of up to four consecutive ports.")
    private @Nullable Integer port;

    @Option(names = "--machine", paramLabel = "NAME", description = "node.machine: equal for nodes that fail together.")
    private @Nullable String machine;

    @Option(names = "--zone", paramLabel = "NAME", description = "node.zone: the failure domain above the machine.")
    private @Nullable String zone;

    @Option(names = "--data-directory", paramLabel = "D", description = "node.data_directory.")
    private @Nullable String dataDirectory;

    @Option(names = "--create-cluster", description = "node.create_cluster: only at a coordinator's very first start.")
    private @Nullable Boolean createCluster;

    @Option(names = "--coordinators", split = ",", paramLabel = "HOST:PORT", description = "cluster.coordinators.")
    private @Nullable List<String> coordinators;

    @Option(names = "--secret-file", paramLabel = "FILE", description = "security.secret_file.")
    private @Nullable String secretFile;

    @Option(names = "--api-token-file", paramLabel = "FILE", description = "security.api_token_file.")
    private @Nullable String apiTokenFile;

    @Override
    public Integer call() throws InterruptedException {

        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::handleUncaughtException);
        AutoCloseable node;
        try {
            Config config = loadConfig();
            checkCredentials(config);
            node = NodeRuntime.startNode(config);
        } catch (ConfigException | IllegalArgumentException e) {
            // A supervisor must be able to tell this from a failure that a restart may correct.
            getErrorOutput().println("tuvalu node: " + e.getMessage());
            return ExitCode.USAGE;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
        // Only a signal or a fatal error ends a node.
        Thread.currentThread().join();
        return ExitCode.OK;
    }

    private Config loadConfig() {
        Map<String, @Nullable Object> flags = new HashMap<>();
        flags.put("node.role", String.valueOf(role));
        flags.put("node.name", name);
        flags.put("node.host", host);
        flags.put("node.port", port);
        flags.put("node.machine", machine);
        flags.put("node.zone", zone);
        flags.put("node.data_directory", dataDirectory);
        flags.put("node.create_cluster", createCluster);
        flags.put("cluster.coordinators", coordinators);
        flags.put("security.secret_file", secretFile);
        flags.put("security.api_token_file", apiTokenFile);
        flags.values().removeIf(value -> value == null);
        Config config = Configuration.completeConfig(ConfigFactory.parseMap(flags, "command line")
                .withFallback(Configuration.parseConfig(configOptions.getFile(), configOptions.getOverrides())));
        if (!config.getString("node.name").isEmpty()) {
            return config;
        }
        String defaultName = "%s-%s-%d".formatted(role, config.getString("node.host"), config.getInt("node.port"));
        return config.withValue("node.name", ConfigValueFactory.fromAnyRef(defaultName));
    }

    /** Reports a missing or unreadable credential file as an error in the configuration. */
    private void checkCredentials(Config config) {
        try {
            var security = SecuritySettings.fromConfig(config);
            security.readClusterSecret();
            security.tls().ifPresent(TlsSettings::createKeyManagerFactory);
            if (!requireNonNull(role).isStateful()) {
                security.readApiToken();
            }
        } catch (UncheckedIOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Waits at most {@link StopResult#STOP_TIMEOUT}, which is safe because a node must survive a crash at any point. */
    private static void stopNode(AutoCloseable node) {
        Thread closer = Thread.ofPlatform().daemon().name("closer").start(() -> {
            try {
                node.close();
            } catch (Exception e) {
                LoggerFactory.getLogger(NodeCommand.class).warn("The node did not stop cleanly", e);
            }
        });
        Uninterruptibles.joinUninterruptibly(closer, StopResult.STOP_TIMEOUT);
    }

    private static void handleUncaughtException(Thread thread, Throwable error) {
        if (error instanceof Error) {
            FatalErrors.haltProcess(error);
        }
        LoggerFactory.getLogger(NodeCommand.class).error("Uncaught exception on thread {}", thread.getName(), error);
    }
}
