package dev.tuvalu.core.runtime;

import static java.util.Objects.requireNonNull;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The configuration in effect on a node: its own, with the cluster's values of the shared settings. Those values can
 * change while the node runs, so code that depends on one reads it at each use or follows it. Thread-safe.
 */
public final class LiveConfig {
    private record Snapshot(Config config, Schema schema) {}

    private record Derived<T>(Snapshot source, T value) {}

    private final Config ownConfig;
    private volatile Snapshot snapshot;

    public LiveConfig(Config ownConfig) {
        this.ownConfig = ownConfig;
        this.snapshot = new Snapshot(ownConfig, Schema.fromConfig(ownConfig));
    }

    /** Returns the configuration that the node was started with. */
    public Config getOwnConfig() {
        return ownConfig;
    }

    /** Returns the same instance until the next change. */
    public Config getConfig() {
        return snapshot.config();
    }

    public Schema getSchema() {
        return snapshot.schema();
    }

    public void updateConfig(Config config) {
        if (!config.equals(getConfig())) {
            snapshot = new Snapshot(config, Schema.fromConfig(config));
        }
    }

    /** Returns a supplier of {@code parse}'s result for the current configuration. It parses now and after each change. */
    @SuppressWarnings("ReferenceEquality") // Comparing contents would cost more than parsing.
    public <T> Supplier<T> followConfig(Function<Config, T> parse) {
        Snapshot initial = snapshot;
        var cache = new AtomicReference<>(new Derived<>(initial, parse.apply(initial.config())));
        return () -> {
            Snapshot current = snapshot;
            Derived<T> derived = requireNonNull(cache.get());
            if (derived.source() != current) {
                derived = new Derived<>(current, parse.apply(current.config()));
                cache.set(derived);
            }
            return derived.value();
        };
    }
}
