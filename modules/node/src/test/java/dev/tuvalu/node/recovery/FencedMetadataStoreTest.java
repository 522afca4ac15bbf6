package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class FencedMetadataStoreTest {
    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process = simulator.startProcess("recover", ConfigFactory.load(), 0, _ -> {});
    private final EventLoop loop = process.getContext().controlLoop();

    @Test
    void repairThatResumesAfterALaterOneChangesNothing() {
        Storage staleStorage = beginRepair();
        var staleLog = new LogEditor("events-0", staleStorage, loop);
        runOnLoop(() -> staleLog.setLocked(true));
        var log = new LogEditor("events-0", beginRepair(), loop);
        runOnLoop(() -> log.setLocked(true));
        assertSuperseded(() -> staleLog.setLocked(false));
        runOnLoop(() -> log.setLocked(false));
        LogMetadata expectedMetadata = runOnLoop(log::readMetadata);

        LogEditor.Replacement replacement = runOnLoop(staleLog::beginReplacement);

        assertSuperseded(() -> replacement.commitLedger(0, List.of()));
        assertSuperseded(() -> new CheckpointStore("shard-0", staleStorage, loop).resetCheckpoint(1));
        assertThat(runOnLoop(log::readMetadata)).isEqualTo(expectedMetadata);
    }

    private Storage beginRepair() {
        Storage storage = process.getStorage();
        return new Storage(runOnLoop(() -> FencedMetadataStore.beginRepair(storage.metadata())), storage.ledgers());
    }

    private <T> void assertSuperseded(Supplier<CompletableFuture<T>> write) {
        assertThatThrownBy(() -> runOnLoop(write)).hasMessageContaining("has superseded this one");
    }

    private <T> T runOnLoop(Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result =
                CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, loop);
        simulator.runUntil(result::isDone, Duration.ofSeconds(30));
        return result.join();
    }
}
