package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.snapshot.ClusterModel;
import dev.tuvalu.snapshot.ModelRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rows that a restore sends directly to the owners. */
class RestoredRowsTest {
    private static final long RESTORE_ID = 7;

    @TempDir
    Path directory;

    @Test
    void restoreWritesEachRowOnceIfOwnersCrashWithSeveralOperationsInFlight() throws IOException {
        var fixture = new LifecycleFixture(directory, "table.segments=16");
        Scenario scenario = fixture.scenario;
        scenario.trainRange(0, 300);
        Path snapshot = fixture.takeSnapshot();
        Map<RowKey, RowValue> expected = fixture.readRows();
        scenario.trainRange(200, 400);
        SimulatedModel model = fixture.createModel();
        var callCount = new AtomicInteger();
        ClusterModel unreliable = Reflection.newProxy(ClusterModel.class, (_, method, arguments) -> {
            if (!method.getName().equals("startRestoreRows")) {
                return method.invoke(model, arguments);
            }
            var request = (RestoreRowsRequest) arguments[0];
            SimulatedNode owner = getOwner(scenario, request.getShard());
            var _ = scenario.cluster.getClient().restoreRows(owner, request);
            if (callCount.incrementAndGet() % 21 == 0) {
                scenario.simulator.runFor(Duration.ofMillis(callCount.get() / 21));
                owner.getProcess().crash();
                owner.getProcess().restart();
            }
            return CompletableFuture.failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "The response is lost"));
        });

        ModelRestorer.Result result = fixture.restoreSnapshot(snapshot, unreliable, LifecycleFixture.DEFAULT_OPTIONS);

        assertThat(callCount).hasValue(64);
        assertThat(result.restoredCount()).isEqualTo(expected.size());
        assertThat(fixture.readRows()).isEqualTo(expected);
    }

    @Test
    void ownerRefusesAnOperationThatItCouldNotApply() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        Map<String, Consumer<RestoreRowsRequest.Builder>> defectsByMessage = Map.of(
                "shard: is 4", request -> request.setShard(4),
                "a key of another shard", request -> request.setShard((request.getShard() + 1) % 4),
                "must have restore_id", request -> request.getOperationBuilder().clearRestoreSequence(),
                "may otherwise have only",
                        request -> request.getOperationBuilder().getDenseModelBuilder(),
                "written_rows.weights",
                        request -> request.getOperationBuilder()
                                .getWrittenRowsBuilder()
                                .clearWeights());

        defectsByMessage.forEach((message, addDefect) -> {
            RestoreRowsRequest.Builder request = createRequest(scenario);
            addDefect.accept(request);
            assertThatThrownBy(() -> callOwner(scenario, request))
                    .isInstanceOf(TuvaluException.class)
                    .hasMessageContaining(message);
        });
        assertThat(callOwner(scenario, createRequest(scenario))
                        .getOperationState()
                        .getRestoreSequence())
                .isZero();
    }

    @Test
    void ownerRefusesRowsWhileTheStorageNodesAreShortOfDiskSpace() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < 3; index++) {
            status.addNodesBuilder()
                    .setName("storage-" + index)
                    .setMachine("machine-" + index)
                    .setMinFreeBytes(1000)
                    .setFreeBytes(2000);
        }
        scenario.simulator.getLedgerStore().setStatus(status.build());

        assertThatThrownBy(() -> callOwner(scenario, createRequest(scenario)))
                .hasMessageContaining("short of disk space");
    }

    private static RestoreRowsRequest.Builder createRequest(Scenario scenario) {
        Schema schema = scenario.cluster.getHistory().getSchema();
        var rows = new RowValuesBuilder(schema.getTableDimension() + 1);
        rows.addRow(0, 1, new short[schema.getTableDimension() + 1], 0, 0, 0);
        return RestoreRowsRequest.newBuilder()
                .setShard(new RowKey(0, 1).selectShard(schema))
                .setOperation(RowOperation.newBuilder()
                        .setRestoreId(RESTORE_ID)
                        .setRestoreSequence(1)
                        .setWrittenRows(rows.takeRows()));
    }

    private static RestoreRowsResponse callOwner(Scenario scenario, RestoreRowsRequest.Builder request) {
        return scenario.cluster.awaitResult(
                getOwner(scenario, request.getShard())
                        .callService(services -> services.admin().restoreRows(request.build())),
                Scenario.TIMEOUT);
    }

    private static SimulatedNode getOwner(Scenario scenario, int shard) {
        return scenario.cluster.getNode(
                scenario.cluster.getView().getShard(shard).getOwner());
    }
}
