package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.proto.StorageMembers;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class StorageAdmissionTest {
    private final MetadataStore store = new InMemoryMetadataStore();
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
        store.compareAndSet(
                        "/storage-members",
                        MetadataStore.ABSENT_VERSION,
                        members.build().toByteString())
                .join();
    }
}
