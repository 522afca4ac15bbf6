package dev.tuvalu.node.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.proto.StorageMembers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StorageAdmissionTest {
    private final Map<String, MetadataStore.VersionedValue> values = new HashMap<>();
    private final MetadataStore store = new MetadataStore() {
        @Override
        public CompletableFuture<VersionedValue> read(String path) {
            return completedFuture(values.getOrDefault(path, new VersionedValue(ByteString.EMPTY, ABSENT_VERSION)));
        }

        @Override
        public CompletableFuture<VersionedValue> readLinearizable(String path) {
            return read(path);
        }

        @Override
        public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
            values.put(path, new VersionedValue(value, expectedVersion + 1));
            return completedFuture(expectedVersion + 1);
        }
    };
    private final StorageStatus.Builder status = StorageStatus.newBuilder();

    @Test
    void failsWithFewerThanThreeWritableNodes() {
        addNodes("writable", "writable", "missing");

        assertThatThrownBy(this::admitNodes).hasMessageContainingAll("The logs stay locked", "Missing: [storage-2]");
    }

    @Test
    void failsInEveryRunUntilANodeThatRefusedTheMetadataHasStarted() throws Exception {
        addNodes("writable", "writable", "writable", "missing");
        new MetadataRollbacks(store).reportRollback("bookie-3", Duration.ofSeconds(1));

        assertThatThrownBy(this::admitNodes).hasMessageContaining("Missing: [storage-3]");
        assertThatThrownBy(() -> new StorageAdmission(store, status::build).requireNodes(Duration.ZERO, ""))
                .hasMessageContaining("Missing: [storage-3]");
    }

    @Test
    void continuesWithoutAFourthNodeThatOnlyTheBackupLists() {
        addNodes("writable", "writable", "writable", "missing");

        assertThatCode(this::admitNodes).doesNotThrowAnyException();
    }

    private void admitNodes() throws Exception {
        new StorageAdmission(store, status::build).admitNodes(() -> {}, _ -> {}, Duration.ZERO);
    }

    private void addNodes(String... states) {
        var members = StorageMembers.newBuilder().setFormatVersion(1);
        for (int index = 0; index < states.length; index++) {
            members.addMembersBuilder().setName("storage-" + index).setBookieId("bookie-" + index);
            status.addNodesBuilder().setName("storage-" + index).setState(states[index]);
        }
        values.put(
                "/storage-members",
                new MetadataStore.VersionedValue(members.build().toByteString(), 0));
    }
}
