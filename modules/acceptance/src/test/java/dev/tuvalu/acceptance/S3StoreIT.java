package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.snapshot.Snapshot;
import dev.tuvalu.snapshot.store.S3Settings;
import dev.tuvalu.snapshot.store.S3Store;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.SetSystemProperty;

/** The objects of a snapshot on a real S3 server, through failed and concurrent writers. */
@Timeout(300)
@SetSystemProperty(key = "aws.accessKeyId", value = S3Server.ACCESS_KEY)
@SetSystemProperty(key = "aws.secretAccessKey", value = S3Server.SECRET_KEY)
class S3StoreIT {
    /** Three parts of an upload. */
    private static final byte[] LARGE_CONTENT = new byte[17 << 20];

    private static final byte[] CHECKSUMS = {1};

    @AutoClose
    private static S3Server server;

    @BeforeAll
    static void startServer(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        new SplittableRandom(1).nextBytes(LARGE_CONTENT);
        server = new S3Server(directory);
    }

    @Test
    void storesLargeAndEmptyFilesAndNeverOverwritesACompleteSnapshot() throws IOException {
        try (SnapshotStore store = openStore("complete/")) {
            try (SnapshotStore.Draft draft = store.beginSnapshot();
                    SnapshotStore.Spool spool = draft.createSpool()) {
                spool.writeContent(output -> output.write(LARGE_CONTENT));
                draft.writeFile("shard-0.bin", output -> spool.openContent().transferTo(output));
                draft.writeFile("sources.txtpb", _ -> {});
                draft.commitSnapshot(CHECKSUMS);
            }

            assertThatThrownBy(store::beginSnapshot)
                    .hasMessage("s3://backups/complete is not empty; expected a new prefix for each snapshot");
            assertThat(server.listFiles("complete"))
                    .containsExactlyInAnyOrder("SHA256SUMS", "shard-0.bin", "sources.txtpb");
            assertThat(Arrays.equals(store.openFile("shard-0.bin").readAllBytes(), LARGE_CONTENT))
                    .isTrue();
            assertThat(store.openFile("sources.txtpb")).isEmpty();
        }
    }

    @Test
    void failedWriterLeavesOnlyItsMarker() throws IOException {
        try (SnapshotStore store = openStore("failed")) {
            try (SnapshotStore.Draft draft = store.beginSnapshot()) {
                draft.writeFile("shard-0.bin", _ -> {});
                assertThatThrownBy(() -> draft.writeFile("shard-1.bin", output -> {
                            output.write(LARGE_CONTENT);
                            assertThat(server.countUploads()).isOne();
                            throw new IOException("failed");
                        }))
                        .hasMessage("failed");
            }

            assertThat(server.countUploads()).isZero();
            assertThat(server.listFiles("failed")).containsExactly("SHA256SUMS.partial");
            assertThatThrownBy(() -> Snapshot.openSnapshot(store)).hasMessageContaining("incomplete");
        }
    }

    @Test
    void laterWriterRemovesTheFilesAndUploadsOfAnEarlierOneWhichThenFails() throws IOException {
        try (SnapshotStore store = openStore("concurrent");
                SnapshotStore.Draft earlier = store.beginSnapshot()) {
            earlier.writeFile("shard-0.bin", _ -> {});
            server.getClient()
                    .createMultipartUpload(
                            request -> request.bucket(S3Server.BUCKET).key("concurrent/shard-1.bin"));

            try (SnapshotStore.Draft later = store.beginSnapshot()) {
                assertThat(server.countUploads()).isZero();
                later.writeFile("shard-0.bin", output -> output.write(7));
                assertThatThrownBy(() -> earlier.writeFile("shard-0.bin", output -> output.write(LARGE_CONTENT)))
                        .hasMessageContaining("Another process");
                assertThatThrownBy(() -> earlier.commitSnapshot(CHECKSUMS)).hasMessageContaining("Another process");
                later.commitSnapshot(CHECKSUMS);
            }

            assertThat(store.openFile("shard-0.bin")).hasBinaryContent(new byte[] {7});
        }
    }

    @Test
    void namesAMissingBucketAndAWrongKey() throws IOException {
        try (var store = new S3Store("s3://absent/a", createSettings())) {
            assertThatThrownBy(() -> Snapshot.openSnapshot(store))
                    .isInstanceOf(IOException.class)
                    .hasMessageContainingAll("s3://absent/a", "bucket");
        }
        ProcessBuilder restore = server.configureCommand(
                CommandResult.prepareTuvalu("restore", S3Server.formatLocation("a"), "--dir=absent"));
        restore.environment().put("AWS_SECRET_ACCESS_KEY", "wrong");
        CommandResult.runProcess(restore).assertFailure("s3://backups/a", "signature");
    }

    private static SnapshotStore openStore(String prefix) {
        return new S3Store(S3Server.formatLocation(prefix), createSettings());
    }

    private static S3Settings createSettings() {
        return new S3Settings(server.getEndpoint(), S3Server.REGION, /* usesInstanceRole= */ false);
    }
}
