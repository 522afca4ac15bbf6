package dev.tuvalu.storage.disk;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The storage nodes that refuse to start because their disks are newer than the coordinators' data, under which they
 * would delete the ledgers that it lacks. Each is stored as a line {@code BOOKIE_ID=SECONDS}. The operator's acceptance
 * is the value of the node's {@link DiskCounter}, which the node's next increment empties. Two epochs
 * show whether a quorum that was formed without some disks still needs its repair. Methods block.
 */
public final class MetadataRollbacks {
    private static final String PATH = "/disks-ahead";
    private static final String ACCEPTED_EPOCH_PATH = "/loss-accepted";
    private static final String REPAIRED_EPOCH_PATH = "/loss-repaired";
    private static final String UNREPAIRED_ROLLBACK_PATH = "/rollback-unrepaired";
    private static final ByteString ACCEPTED = ByteString.copyFromUtf8("accepted");

    private final MetadataStore metadata;

    public MetadataRollbacks(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** Returns, by bookie ID, how long each of those nodes ran after the last change in the coordinators' data. */
    public Map<String, Duration> listRollbacks() throws Exception {
        return Maps.transformValues(
                parseLines(await(metadata.readLinearizable(PATH))),
                seconds -> Duration.ofSeconds(Long.parseLong(seconds)));
    }

    /** Permits each listed node to start. */
    public void acceptRollbacks() throws Exception {
        for (String bookieId : listRollbacks().keySet()) {
            recordPossibleRollback();
            updateValue(DiskCounter.getMetadataPath(bookieId), _ -> ACCEPTED);
            updateLines(lines -> lines.remove(bookieId));
        }
    }

    /** Records that the metadata may lack the latest ledgers, so that the rerun of an interrupted repair knows that too. */
    public void recordPossibleRollback() throws Exception {
        updateValue(UNREPAIRED_ROLLBACK_PATH, _ -> ACCEPTED);
    }

    /** Returns whether a rollback was accepted or recorded after the last completed repair. */
    public boolean hasUnrepairedRollback() throws Exception {
        return await(metadata.readLinearizable(UNREPAIRED_ROLLBACK_PATH))
                .value()
                .equals(ACCEPTED);
    }

    public boolean isAccepted(String bookieId) throws Exception {
        return await(metadata.readLinearizable(DiskCounter.getMetadataPath(bookieId)))
                .value()
                .equals(ACCEPTED);
    }

    public void reportRollback(String bookieId, Duration lostTime) throws Exception {
        updateLines(lines -> lines.put(bookieId, Long.toString(lostTime.toSeconds())));
    }

    /** Records that the coordinators have formed a quorum without some disks, for a repair that raised their epoch to {@code epoch}. */
    public void recordAcceptedLoss(long epoch) throws Exception {
        raiseEpoch(ACCEPTED_EPOCH_PATH, epoch);
    }

    /** Returns whether the logs may not have been repaired since an accepted loss. */
    public boolean hasUnrepairedLoss() throws Exception {
        return readEpoch(ACCEPTED_EPOCH_PATH) > readEpoch(REPAIRED_EPOCH_PATH);
    }

    /** Returns 0 before the first repair. */
    public long readRepairEpoch() throws Exception {
        return parseEpoch(await(metadata.read(REPAIRED_EPOCH_PATH)));
    }

    /** Covers the recorded rollbacks and losses, and the losses up to {@code epoch} that a coordinator records later. */
    public void recordRepair(long epoch) throws Exception {
        raiseEpoch(REPAIRED_EPOCH_PATH, Math.max(epoch, readEpoch(ACCEPTED_EPOCH_PATH)));
        updateValue(UNREPAIRED_ROLLBACK_PATH, _ -> ByteString.EMPTY);
    }

    private long readEpoch(String path) throws Exception {
        return parseEpoch(await(metadata.readLinearizable(path)));
    }

    private void raiseEpoch(String path, long epoch) throws Exception {
        updateValue(path, stored -> ByteString.copyFromUtf8(Long.toString(Math.max(epoch, parseEpoch(stored)))));
    }

    private static long parseEpoch(VersionedValue stored) {
        return stored.value().isEmpty() ? 0 : Long.parseLong(stored.value().toStringUtf8());
    }

    private void updateLines(Consumer<Map<String, String>> change) throws Exception {
        updateValue(PATH, stored -> {
            Map<String, String> lines = parseLines(stored);
            change.accept(lines);
            return ByteString.copyFromUtf8(
                    Joiner.on('\n').withKeyValueSeparator('=').join(lines));
        });
    }

    /** Repeats the change after a conflict, because the storage nodes report while the operator accepts. */
    private void updateValue(String path, Function<VersionedValue, ByteString> change) throws Exception {
        VersionedValue stored = await(metadata.readLinearizable(path));
        while (!change.apply(stored).equals(stored.value())) {
            try {
                await(metadata.compareAndSet(path, stored.version(), change.apply(stored)));
                return;
            } catch (TuvaluException e) {
                long expectedVersion = stored.version();
                stored = await(metadata.readLinearizable(path));
                if (stored.version() == expectedVersion) {
                    throw e;
                }
            }
        }
    }

    private static Map<String, String> parseLines(VersionedValue stored) {
        return new TreeMap<>(Splitter.on('\n')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(stored.value().toStringUtf8()));
    }
}
