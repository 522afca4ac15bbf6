package dev.tuvalu.node;

import static dev.tuvalu.core.storage.StoredMessages.parseMessage;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.node.proto.FixedSettings;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node out of a cluster whose stored data has another shape. The first coordinator stores the settings that are
 * fixed at creation, with a new cluster ID; every node compares its own with them before it starts its role.
 */
public final class FixedSettingsGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(FixedSettingsGuard.class);

    private static final String PATH = "/settings";
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int ATTEMPTS_PER_LOG_LINE = 100;
    private static final RpcMethod<Empty, FixedSettings> GET_FIXED_SETTINGS =
            new RpcMethod<>("GetFixedSettings", Empty.parser(), FixedSettings.parser(), RpcMethod.TrafficClass.CONTROL);

    private FixedSettingsGuard() {}

    /**
     * Checks a coordinator against the stored settings, storing its own in a new cluster, and then serves them. It begins after
     * {@code joinedQuorum}, because the store may be reachable through the other coordinators alone.
     */
    static CompletableFuture<FixedSettings> checkCoordinator(
            NodeContext context,
            MetadataStore store,
            CompletableFuture<?> joinedQuorum,
            Supplier<VersionState> versions) {
        Function<VersionedValue, CompletableFuture<FixedSettings>> parseOrCreate =
                stored -> stored.version() == MetadataStore.ABSENT_VERSION
                        ? createSettings(context, store)
                        : completedFuture(parseMessage("fixed settings", FixedSettings.parser(), stored.value()));
        CompletableFuture<FixedSettings> checked = joinedQuorum.thenCompose(_ -> checkSettings(
                context,
                ClusterVersions.OWN_RELEASE,
                attempt -> store.read(PATH).thenComposeAsync(parseOrCreate, context.controlLoop())));
        context.transport()
                .register(
                        GET_FIXED_SETTINGS,
                        _ -> checked.state() == Future.State.SUCCESS
                                ? checked.thenApply(settings -> settings.toBuilder()
                                        .setVersions(versions.get())
                                        .build())
                                : CompletableFuture.failedFuture(new TuvaluException(
                                        ErrorCode.UNAVAILABLE,
                                        "%s waits for a quorum of the coordinators".formatted(context.name()))));
        return checked;
    }

    /** Checks any other node against the settings and the cluster version that a coordinator serves. */
    static CompletableFuture<FixedSettings> checkMember(
            NodeContext context, Release release, List<String> coordinators, Consumer<Throwable> onFailedAttempt) {
        return checkSettings(
                context,
                release,
                attempt -> fetchSettings(context, coordinators.get(attempt % coordinators.size()))
                        .whenComplete((_, error) -> {
                            if (error != null) {
                                onFailedAttempt.accept(EventLoop.unwrapFailure(error));
                            }
                        }));
    }

    private static CompletableFuture<FixedSettings> fetchSettings(NodeContext context, String coordinator) {
        return context.transport()
                .call(coordinator, GET_FIXED_SETTINGS, Empty.getDefaultInstance(), Duration.ofMillis(500));
    }

    private static CompletableFuture<FixedSettings> createSettings(NodeContext context, MetadataStore store) {
        var settings = FixedSettings.newBuilder()
                .setFormatVersion(StoredSchema.FORMAT_VERSION)
                .putAllValues(StoredSchema.listFixedValues(context.config()))
                .setAllTokensTagged(true)
                .setClusterId(HexFormat.of()
                        .toHexDigits(context.controlLoop().getRandom().nextLong()))
                .build();
        return store.compareAndSet(PATH, MetadataStore.ABSENT_VERSION, settings.toByteString())
                .thenApply(_ -> settings);
    }

    private static CompletableFuture<FixedSettings> checkSettings(
            NodeContext context, Release release, IntFunction<CompletableFuture<FixedSettings>> readSettings) {
        var stored = new CompletableFuture<FixedSettings>();
        readUntilSuccess(context.controlLoop(), readSettings, 0, stored);
        return stored.thenApply(settings -> {
            ClusterVersions.checkSupport(release, settings.getVersions());
            StoredSchema.checkConfig(settings, context.config());
            return settings;
        });
    }

    private static void readUntilSuccess(
            EventLoop loop,
            IntFunction<CompletableFuture<FixedSettings>> readSettings,
            int attempt,
            CompletableFuture<FixedSettings> result) {
        loop.onComplete(readSettings.apply(attempt), result::complete, error -> {
            if (attempt % ATTEMPTS_PER_LOG_LINE == ATTEMPTS_PER_LOG_LINE - 1) {
                LOGGER.warn("Waiting for the coordinators: {}", error.getMessage());
            }
            loop.schedule(RETRY_DELAY, () -> readUntilSuccess(loop, readSettings, attempt + 1, result));
        });
    }
}
