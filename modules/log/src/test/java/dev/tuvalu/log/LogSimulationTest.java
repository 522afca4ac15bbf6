package dev.tuvalu.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.testkit.FaultInjector;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Competing writers, readers, checkpointers and collectors under seeded faults. {@code -Dseeds=N} sets the runs. */
final class LogSimulationTest {
    private static final LogSettings SETTINGS = new LogSettings(200, Duration.ofSeconds(3), Duration.ofSeconds(3));

    @Test
    void keepsEveryAcknowledgedEntryAndLeavesNoOrphan() {
        LongStream.range(0, Long.getLong("seeds", 200)).forEach(seed -> new Run(seed).verifyRun());
    }

    private static final class Run {
        final Simulator simulator;

        /** Every entry that was acknowledged or read, by offset. */
        final Map<Long, ByteString> observed = new HashMap<>();

        long committedEnd;
        long checkpointVersion;
        long epoch;
        long entryNumber;
        boolean competing = true;

        Run(long seed) {
            simulator = new Simulator(seed);
        }

        void verifyRun() {
            List<SimulatedProcess> processes = IntStream.range(0, 3)
                    .mapToObj(index -> simulator.startProcess(
                            "node-" + index, LogFixture.CONFIG, 0, process -> new Node(this, process).runAction()))
                    .toList();
            var faults = FaultInjector.startFaults(simulator, processes, Duration.ofSeconds(1), Duration.ofSeconds(3));
            simulator.runFor(Duration.ofSeconds(30));
            faults.stopFaults();
            competing = false;
            simulator.runFor(Duration.ofSeconds(10));

            var survivor = new Node(this, simulator.startProcess("survivor", LogFixture.CONFIG, 0, _ -> {}));
            survivor.takeOver();
            simulator.runUntil(() -> survivor.writer != null, Duration.ofSeconds(5));
            survivor.readLog(checkpointVersion);
            survivor.verifyCheckpoint();
            simulator.runFor(Duration.ofSeconds(10));
            simulator.schedule(Duration.ZERO, () -> verifyConvergence(survivor));
            simulator.runFor(Duration.ofMillis(1));
        }

        void verifyConvergence(Node survivor) {
            assertThat(survivor.readEnd).as("ReadableLog").isEqualTo(committedEnd);
            assertThat(survivor.readCheckpointVersion)
                    .as("ReadableCheckpoint")
                    .isGreaterThanOrEqualTo(checkpointVersion);
            assertThat(simulator.getLedgerStore().listLedgers().stream()
                            .filter(ledger -> ledger.label().path().startsWith(Log.PATH_PREFIX))
                            .map(LabeledLedger::ledgerId))
                    .as("NoOrphanedLedger")
                    .containsExactlyInAnyOrderElementsOf(LogFixture.getMetadata(simulator).getLedgersList().stream()
                            .map(LogLedger::getLedgerId)
                            .toList());
        }

        void recordEntry(long offset, ByteString entry) {
            assertThat(observed.computeIfAbsent(offset, _ -> entry))
                    .as("OneEntryPerOffset")
                    .isEqualTo(entry);
            committedEnd = Math.max(committedEnd, offset + 1);
        }

        void recordHead(long head, long committedEndAtRequest) {
            assertThat(head).as("HeadCoversCommittedEntries").isGreaterThanOrEqualTo(committedEndAtRequest);
            committedEnd = Math.max(committedEnd, head);
        }
    }

    private static final class Node {
        final Run run;
        final EventLoop loop;
        final Log log;
        final CheckpointStore checkpoints;
        LogWriter writer;
        long readEnd;
        long readCheckpointVersion;

        Node(Run run, SimulatedProcess process) {
            this.run = run;
            loop = process.getContext().controlLoop();
            log = new Log(LogFixture.NAME, process.getStorage(), loop, SETTINGS);
            checkpoints = new CheckpointStore(LogFixture.NAME, process.getStorage(), loop);
            new LedgerCollector(process.getStorage(), loop, SETTINGS).start(() -> true);
        }

        void runAction() {
            if (!run.competing) {
                return;
            }
            loop.schedule(Duration.ofMillis(loop.getRandom().nextInt(60)), this::runAction);
            long committedEnd = run.committedEnd;
            switch (loop.getRandom().nextInt(200)) {
                case 0, 1 -> takeOver();
                case 2 -> onSuccess(log.seal(++run.epoch), head -> run.recordHead(head, committedEnd));
                case 3, 4, 5 -> onSuccess(log.readSealedHead(), head -> run.recordHead(head, committedEnd));
                case 6, 7, 8, 9, 10, 11 -> readLog(run.checkpointVersion);
                case 12, 13 -> writeCheckpoint(Math.max(0, committedEnd - 30));
                case 14, 15 -> verifyCheckpoint();
                default -> appendEntries();
            }
        }

        void takeOver() {
            long committedEnd = run.committedEnd;
            run.epoch += loop.getRandom().nextInt(2);
            onSuccess(log.takeOver(run.epoch), newWriter -> {
                run.recordHead(newWriter.getNextOffset(), committedEnd);
                writer = newWriter;
            });
        }

        void appendEntries() {
            for (int count = loop.getRandom().nextInt(4); count > 0 && writer != null; count--) {
                ByteString entry = ByteString.copyFromUtf8("entry-" + run.entryNumber++);
                onSuccess(writer.append(entry), offset -> run.recordEntry(offset, entry));
                writer.truncate(run.checkpointVersion);
            }
        }

        void readLog(long fromOffset) {
            readEnd = fromOffset;
            if (fromOffset < run.committedEnd) {
                onSuccess(log.readEntries(fromOffset, run.committedEnd, 300), entries -> {
                    for (int index = 0; index < entries.size(); index++) {
                        run.recordEntry(fromOffset + index, entries.get(index));
                    }
                    readLog(fromOffset + entries.size());
                });
            }
        }

        void writeCheckpoint(long version) {
            onSuccess(checkpoints.begin(), checkpoint -> {
                var _ = checkpoint.append(LogFixture.createEntry(version));
                onSuccess(
                        checkpoint.commit(version, version),
                        _ -> run.checkpointVersion = Math.max(run.checkpointVersion, version));
            });
        }

        void verifyCheckpoint() {
            long minVersion = run.checkpointVersion;
            onSuccess(checkpoints.readLatest(), latest -> {
                long version = latest.map(CheckpointReader::getOldestVersion).orElse(0L);
                assertThat(version).as("MonotonicCheckpoint").isGreaterThanOrEqualTo(minVersion);
                latest.ifPresent(reader -> onSuccess(reader.readNextChunk(), chunk -> {
                    assertThat(chunk).as("IntactCheckpoint").isEqualTo(LogFixture.createEntry(version));
                    readCheckpointVersion = version;
                }));
            });
        }

        <T> void onSuccess(CompletableFuture<T> future, Consumer<T> action) {
            loop.onComplete(future, action, _ -> {});
        }
    }
}
