package dev.tuvalu.testkit;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The metadata store. A plain read sometimes returns the value that was current up to 2 s earlier. */
public final class SimulatedMetadataStore {
    private static final long MAX_STALENESS_NANOS = 2_000_000_000L;
    private static final VersionedValue ABSENT = new VersionedValue(ByteString.EMPTY, MetadataStore.ABSENT_VERSION);

    private record Write(long nanos, VersionedValue value) {}

    private final Simulator simulator;
    private final StoreConditions conditions;
    private final Map<String, List<Write>> histories = new TreeMap<>();
    private double staleReadProbability = 0.2;

    SimulatedMetadataStore(Simulator simulator) {
        this.simulator = simulator;
        this.conditions = new StoreConditions(simulator);
    }

    public StoreConditions getConditions() {
        return conditions;
    }

    /** Sets the share of plain reads that return an earlier value; the default is 0.2. */
    public void setStaleReadProbability(double staleReadProbability) {
        this.staleReadProbability = staleReadProbability;
    }

    /** Returns the current value without a delay or a fault. */
    public VersionedValue getValue(String path) {
        return getValueAt(path, simulator.getNanos());
    }

    /** Replaces a value and its version by an earlier result of {@link #getValue}, as the restore of a backup does. */
    public void restoreValue(String path, VersionedValue backup) {
        histories.put(path, new ArrayList<>(List.of(new Write(0, backup))));
    }

    /** Returns every value that {@code path} has had since its last restore, the oldest first. */
    public List<VersionedValue> listValues(String path) {
        return histories.getOrDefault(path, List.of()).stream()
                .map(Write::value)
                .toList();
    }

    public List<String> listPaths() {
        return List.copyOf(histories.keySet());
    }

    MetadataStore connectClient(StoreConditions.Client client) {
        return new MetadataStore() {
            @Override
            public CompletableFuture<VersionedValue> read(String path) {
                return conditions.submitOperation(
                        client, () -> getValueAt(path, simulator.getNanos() - drawStalenessNanos()));
            }

            @Override
            public CompletableFuture<VersionedValue> readLinearizable(String path) {
                return conditions.submitOperation(client, () -> getValue(path));
            }

            @Override
            public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
                return conditions.submitOperation(client, () -> writeValue(path, expectedVersion, value));
            }
        };
    }

    private long drawStalenessNanos() {
        return simulator.drawBoolean(staleReadProbability)
                ? simulator.getRandom().nextLong(MAX_STALENESS_NANOS)
                : 0;
    }

    private VersionedValue getValueAt(String path, long nanos) {
        for (Write write : histories.getOrDefault(path, List.of()).reversed()) {
            if (write.nanos() <= nanos) {
                return write.value();
            }
        }
        return ABSENT;
    }

    private long writeValue(String path, long expectedVersion, ByteString value) {
        long version = getValue(path).version();
        if (version != expectedVersion) {
            throw new SimulatedFailure("Version conflict: path=%s, version=%d, expectedVersion=%d"
                    .formatted(path, version, expectedVersion));
        }
        histories
                .computeIfAbsent(path, _ -> new ArrayList<>())
                .add(new Write(simulator.getNanos(), new VersionedValue(value, version + 1)));
        return version + 1;
    }
}
