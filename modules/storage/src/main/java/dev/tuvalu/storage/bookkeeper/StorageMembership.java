package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.net.HostAndPort;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.proto.StorageMember;
import dev.tuvalu.storage.proto.StorageMembers;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The storage nodes that the cluster expects: each adds itself when it starts, and a drain removes it. BookKeeper's
 * registrations cannot serve, because they expire with their node. Methods block, and a write fails if it races with
 * another.
 */
public record StorageMembership(MetadataStore metadata) {
    private static final String PATH = "/storage-members";
    private static final int FORMAT_VERSION = 1;

    List<StorageMember> listMembers() throws Exception {
        return decodeMembers(await(metadata.read(PATH)));
    }

    Optional<StorageMember> findMember(HostAndPort address) throws Exception {
        return listMembers().stream()
                .filter(member -> member.getAddress().equals(address.toString()))
                .findAny();
    }

    /** Replaces the members that have the same name, address or bookie ID. */
    public void addMember(String bookieId, ServerSettings settings) throws Exception {
        var added = StorageMember.newBuilder()
                .setName(settings.name())
                .setAddress(settings.address().toString())
                .setBookieId(bookieId)
                .setMinFreeBytes(settings.minFreeBytes())
                .build();
        replaceMembers(
                member -> member.getName().equals(added.getName())
                        || member.getAddress().equals(added.getAddress())
                        || member.getBookieId().equals(bookieId),
                List.of(added));
    }

    public void removeMember(HostAndPort address) throws Exception {
        replaceMembers(member -> member.getAddress().equals(address.toString()), List.of());
    }

    private void replaceMembers(Predicate<StorageMember> isReplaced, List<StorageMember> replacements)
            throws Exception {
        VersionedValue stored = await(metadata.readLinearizable(PATH));
        List<StorageMember> members = decodeMembers(stored);
        if (!members.stream().filter(isReplaced).toList().equals(replacements)) {
            var value = StorageMembers.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .addAllMembers(members.stream().filter(isReplaced.negate()).toList())
                    .addAllMembers(replacements);
            await(metadata.compareAndSet(PATH, stored.version(), value.build().toByteString()));
        }
    }

    private static List<StorageMember> decodeMembers(VersionedValue stored) {
        StorageMembers members = StoredMessages.parseMessage(PATH, StorageMembers.parser(), stored.value());
        if (stored.version() != MetadataStore.ABSENT_VERSION) {
            StoredMessages.checkVersion(PATH, members.getFormatVersion(), FORMAT_VERSION);
        }
        return members.getMembersList();
    }
}
