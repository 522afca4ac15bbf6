package dev.tuvalu.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.snapshot.store.DirectoryStore;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFilesTest {
    @TempDir
    Path directory;

    @Test
    void retainsEachLaterDeletionOnceAndEveryTruncation() throws IOException {
        Snapshot snapshot = Snapshot.openSnapshot(writeSnapshot(3));

        List<ModelLifecycle> lifecycles = SnapshotFiles.readLaterLifecycles(
                snapshot, List.of(writeSnapshot(5), writeSnapshot(6), writeSnapshot(4)));

        assertThat(lifecycles)
                .map(lifecycle -> lifecycle.collectDeletions().toRecord())
                .containsExactly(createRecord(4, 5), createRecord(6, 6), createRecord(5, 4));
    }

    private SnapshotStore writeSnapshot(long deletionCount) throws IOException {
        var output = new DirectoryStore(directory.resolve("snapshot-" + deletionCount));
        SnapshotWriter.writeSnapshot(output, new ReadOnlyModel(1, createRecord(1, deletionCount), _ -> {}));
        return output;
    }

    /** The digest of each deletion is its index. */
    private static DeletionRecord createRecord(long firstIndex, long lastIndex) {
        var record =
                DeletionRecord.newBuilder().setLatestTimestamp(100 + lastIndex).setTruncatedTimestamp(lastIndex);
        LongStream.rangeClosed(firstIndex, lastIndex)
                .forEach(index -> record.addDigests(index).addTimestamps(100 + index));
        return record.build();
    }
}
