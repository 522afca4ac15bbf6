package dev.tuvalu.simulation;

import com.google.common.base.Throwables;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.FileReplayer;
import dev.tuvalu.replay.ReplayCluster;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.snapshot.ClusterModel;
import dev.tuvalu.snapshot.ModelRestorer;
import dev.tuvalu.snapshot.Snapshot;
import dev.tuvalu.snapshot.SnapshotWriter;
import dev.tuvalu.snapshot.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.function.Executable;

/** The commands of a model's owner, on one simulated cluster. */
final class LifecycleFixture {
    static final ModelRestorer.Options DEFAULT_OPTIONS = new ModelRestorer.Options(false, false, false, List.of());

    final Scenario scenario;
    private final Path directory;

    LifecycleFixture(Path directory, String... overrides) {
        this(directory, ClusterSpec.DEFAULT.withOverrides(overrides));
    }

    LifecycleFixture(Path directory, ClusterSpec spec) {
        this(directory, 1, spec);
    }

    /** The seed determines the cluster's ID. */
    LifecycleFixture(Path directory, long seed, ClusterSpec spec) {
        this(directory, Scenario.startIdle(seed, spec));
    }

    LifecycleFixture(Path directory, Scenario scenario) {
        this.scenario = scenario;
        this.directory = directory;
    }

    SimulatedModel createModel() {
        return new SimulatedModel(scenario);
    }

    /**
     * Returns a model that runs {@code action} before its operation at {@code operationIndex}, once the earlier ones are applied.
     * The dense network that precedes a restore's rows does not count, so index 1 is its first operation with rows.
     */
    SimulatedModel createModel(int operationIndex, Executable action) {
        SimulatedModel model = createModel();
        var operationCount = new AtomicInteger();
        model.beforeOperation = operation -> {
            boolean precedesRows = operation.hasDenseModel() && operationCount.get() == 1;
            if (!precedesRows && operationCount.getAndIncrement() == operationIndex) {
                model.waitUntilVisible();
                runUnchecked(action);
            }
        };
        return model;
    }

    static void runUnchecked(Executable action) {
        try {
            action.execute();
        } catch (Throwable error) {
            Throwables.throwIfUnchecked(error);
            throw new AssertionError(error);
        }
    }

    static Snapshot openSnapshot(Path snapshot) throws IOException {
        return Snapshot.openSnapshot(new DirectoryStore(snapshot));
    }

    Path takeSnapshot() throws IOException {
        return takeSnapshot(createModel(), false);
    }

    Path takeSnapshot(ClusterModel model, boolean deletionsOnly) throws IOException {
        Path snapshot = Files.createTempDirectory(directory, "snapshot");
        if (deletionsOnly) {
            SnapshotWriter.writeDeletions(new DirectoryStore(snapshot), model);
        } else {
            // Without memory, each part is replayed by itself.
            SnapshotWriter.writeSnapshot(new DirectoryStore(snapshot), model, /* replayMemoryBytes= */ 0);
        }
        return snapshot;
    }

    ModelRestorer.Result restoreSnapshot(Path snapshot) throws IOException {
        return restoreSnapshot(snapshot, createModel(), DEFAULT_OPTIONS);
    }

    ModelRestorer.Result restoreSnapshot(Path snapshot, ClusterModel model, ModelRestorer.Options options)
            throws IOException {
        return new ModelRestorer(model, openSnapshot(snapshot), options, scenario.simulator.getRandom()).restoreModel();
    }

    /** Requires a file for one source, so that one thread at a time runs the simulator. */
    void replayFile(Path file) throws IOException {
        SimulatedCluster cluster = scenario.cluster;
        var replayCluster = new ReplayCluster() {
            @Override
            public SourceList listSources() {
                return createModel().listSources();
            }

            @Override
            public ObservedDeletions readDeletions() {
                ClusterModel model = createModel();
                String token = model.createBarrier();
                return new ObservedDeletions(model.readLifecycle(token).collectDeletions(), token);
            }

            @Override
            public Acknowledgement sendBatch(SendEventsRequest batch) {
                Optional<Long> offset = cluster.awaitResult(
                        cluster.getClient().sendSourceBatch(cluster.getNode("ingest-0"), batch), Scenario.TIMEOUT);
                return new Acknowledgement(Delivery.SAVED, offset.orElseThrow());
            }
        };
        EventSchema schema = EventSchema.fromTopology(createModel().getTopology());
        try (SortedEvents events = SortedEvents.loadFiles(List.of(file), schema, InputOptions.DEFAULTS)) {
            FileReplayer.replayEvents(
                    events,
                    new FileReplayer.Options(
                            "",
                            Double.POSITIVE_INFINITY,
                            /* allowsLostOffsets= */ false,
                            /* allowsUnrecordedDeletions= */ false),
                    replayCluster);
        }
    }

    void deleteUsers(long firstId, long endId) {
        scenario.cluster.awaitResult(
                scenario.traffic.deleteRows(
                        "user", LongStream.range(firstId, endId).boxed().toList()),
                Scenario.TIMEOUT);
    }

    /** Also reads a model whose restore is incomplete. */
    Map<RowKey, RowValue> readRows() {
        var rows = new HashMap<RowKey, RowValue>();
        scenario.cluster
                .awaitResult(new LifecycleTraffic(scenario.cluster, scenario.traffic).takeSnapshot(), Scenario.TIMEOUT)
                .forEach(operation -> rows.putAll(RowValue.decodeRows(operation.getWrittenRows())));
        return rows;
    }

    List<Long> listUsers() {
        int table = scenario.cluster.getHistory().getSchema().findTable("user");
        return readRows().keySet().stream()
                .filter(key -> key.feature() == table)
                .map(RowKey::id)
                .sorted()
                .toList();
    }

    /** The trainers then load checkpoints, if {@code checkpoint.interval} is a second. */
    void restartTrainersAndReplicas() {
        scenario.simulator.runFor(Duration.ofSeconds(3));
        List.of(Role.TRAINER, Role.REPLICA).forEach(scenario::crashNodes);
        List.of(Role.TRAINER, Role.REPLICA).forEach(scenario::restartNodes);
        scenario.awaitStableCluster();
    }
}
