package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A killed process keeps its page cache, so these tests trace the calls that a power loss would depend on. */
class DurableSnapshotLogTest {
    private static final String TRACED_METHODS = "java.io.FileDescriptor::sync;java.io.File::renameTo";

    @TempDir
    private Path directory;

    private FileTxnSnapLog files;

    @BeforeEach
    void openFilesAsTheServerDoes() throws IOException {
        var peer = new GuardedQuorumPeer(
                new VotingGuard(1, Optional.empty(), false, true, Ticker.systemTicker()),
                new RunRegistry(directory),
                "/tuvalu",
                () -> {});
        peer.setTxnFactory(new FileTxnSnapLog(directory.toFile(), directory.toFile()));
        files = peer.getTxnFactory();
    }

    @Test
    void syncsTheFirstSnapshotOfAnEmptyDisk() throws Exception {
        assertWritesSnapshotDurably(() -> files.restore(new DataTree(), new ConcurrentHashMap<>(), (_, _, _) -> {}));
    }

    @Test
    void replacesASnapshotOnlyWithASyncedFile() throws Exception {
        Callable<?> saveSnapshot = () -> files.save(new DataTree(), new ConcurrentHashMap<>(), /* syncSnap= */ false);
        saveSnapshot.call();

        assertWritesSnapshotDurably(saveSnapshot);
    }

    @Test
    void failedWriteKeepsTheSnapshotThatItWouldReplace() throws Exception {
        Path snapshot =
                files.save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
        byte[] expectedContent = Files.readAllBytes(snapshot);
        var failingTree = new DataTree() {
            @Override
            public void serialize(OutputArchive archive, String tag) throws IOException {
                // A kill at this point leaves the same files.
                assertThat(files.findNRecentSnapshots(2)).containsExactly(snapshot.toFile());
                throw new IOException("No space left on device");
            }
        };

        assertThatThrownBy(() -> files.save(failingTree, new ConcurrentHashMap<>(), false))
                .hasMessage("No space left on device");

        assertThat(files.getSnapDir().list()).containsExactly("snapshot.0");
        assertThat(snapshot).hasBinaryContent(expectedContent);
    }

    private void assertWritesSnapshotDurably(Callable<?> action) throws Exception {
        assertThat(traceFileCalls(action)).containsExactly("sync", "renameTo", "force " + files.getSnapDir());
        assertThat(files.getSnapDir().list()).containsExactly("snapshot.0");
    }

    private List<String> traceFileCalls(Callable<?> action) throws Exception {
        Path recordingFile = directory.resolve("calls.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.MethodTrace").with("filter", TRACED_METHODS).withoutThreshold();
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.call();
            recording.stop();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> event.getThread().getJavaThreadId()
                        == Thread.currentThread().threadId())
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.hasField("method")
                        ? event.<RecordedMethod>getValue("method").getName()
                        : "force " + event.getString("path"))
                .toList();
    }
}
