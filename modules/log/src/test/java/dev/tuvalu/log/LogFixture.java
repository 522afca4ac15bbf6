package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulator with nodes that share one log and one checkpoint store, driven step by step from a test. */
final class LogFixture {
    static final Config CONFIG = ConfigFactory.load();
    static final String NAME = "test";

    /** A ledger rolls over after ten entries of {@link #createEntry}. */
    static final LogSettings SETTINGS = new LogSettings(100, Duration.ofSeconds(30), Duration.ofSeconds(30));

    record Node(SimulatedProcess process, EventLoop loop, InterceptedStorage storage, Log log) {
        CheckpointStore createCheckpointStore() {
            return new CheckpointStore(NAME, storage.getStorage(), loop);
        }
    }

    final Simulator simulator = new Simulator(1);

    static ByteString createEntry(long number) {
        return ByteString.copyFromUtf8("%010d".formatted(number));
    }

    static LogMetadata getMetadata(Simulator simulator) {
        try {
            return LogMetadata.parseFrom(simulator
                    .getMetadataStore()
                    .getValue(Log.PATH_PREFIX + NAME)
                    .value());
        } catch (InvalidProtocolBufferException error) {
            throw new AssertionError(error);
        }
    }

    LogMetadata getMetadata() {
        return getMetadata(simulator);
    }

    Node startNode() {
        SimulatedProcess process =
                simulator.startProcess("node-" + simulator.listProcesses().size(), CONFIG, 0, _ -> {});
        var storage = new InterceptedStorage(process.getStorage());
        EventLoop loop = process.getContext().controlLoop();
        return new Node(process, loop, storage, new Log(NAME, storage.getStorage(), loop, SETTINGS));
    }

    void startCollector() {
        Node node = startNode();
        new LedgerCollector(node.storage().getStorage(), node.loop(), SETTINGS).start(() -> true);
    }

    <T> T awaitValue(CompletableFuture<T> future) {
        simulator.runUntil(future::isDone, Duration.ofMinutes(1));
        return future.join();
    }

    Throwable awaitFailure(CompletableFuture<?> future) {
        simulator.runUntil(future::isDone, Duration.ofMinutes(1));
        return EventLoop.unwrapFailure(future.exceptionNow());
    }

    /** Appends one entry every 100 ms, each numbered by its offset. */
    void appendEntries(LogWriter writer, int count) {
        for (int index = 0; index < count; index++) {
            awaitValue(writer.append(createEntry(writer.getNextOffset())));
            simulator.runFor(Duration.ofMillis(100));
        }
    }

    /** Reads {@code [fromOffset, committedEnd)} and returns the entries' numbers. */
    List<Long> readNumbers(Log log, long fromOffset, long committedEnd) {
        List<Long> numbers = new ArrayList<>();
        while (fromOffset + numbers.size() < committedEnd) {
            for (ByteString entry : awaitValue(log.readEntries(fromOffset + numbers.size(), committedEnd, 35))) {
                numbers.add(Long.parseLong(entry.toStringUtf8()));
            }
        }
        return numbers;
    }

    List<Long> listLedgerIds() {
        return simulator.getLedgerStore().listLedgers().stream()
                .map(LabeledLedger::ledgerId)
                .toList();
    }
}
