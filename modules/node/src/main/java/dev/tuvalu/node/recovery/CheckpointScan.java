package dev.tuvalu.node.recovery;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.ChunkFragments;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/** What can still be read of one committed checkpoint. One that does not exist has no fragments and the versions 0. */
final class CheckpointScan {
    interface ContentConsumer {
        void acceptContent(ByteString content) throws Exception;
    }

    private final RecoveryContext context;
    private final CheckpointMetadata metadata;
    private long lostFragmentCount;

    /** Reads every fragment. */
    CheckpointScan(RecoveryContext context, CheckpointStore store) throws Exception {
        this.context = context;
        metadata = context.runOnLoop(store::readMetadata);
        lostFragmentCount = readContents(_ -> true, _ -> {});
        // A running writer may have replaced and deleted the checkpoint meanwhile.
        if (!context.runOnLoop(store::readMetadata).equals(metadata)) {
            lostFragmentCount = 0;
        }
    }

    long getOldestVersion() {
        return metadata.getOldestVersion();
    }

    long getNewestVersion() {
        return metadata.getNewestVersion();
    }

    long getFragmentCount() {
        return metadata.getLedgersList().stream()
                .mapToLong(CheckpointLedger::getEntryCount)
                .sum();
    }

    long getLostFragmentCount() {
        return lostFragmentCount;
    }

    /** The first chunk after a lost fragment may be only the end of one, so {@code consumer} must verify it. */
    void readChunks(ContentConsumer consumer) throws Exception {
        readContents(key -> key == 0, consumer);
    }

    /** Returns empty if any fragment of the attachment is lost. */
    Optional<ByteString> readAttachment(long attachmentKey) throws Exception {
        List<ByteString> contents = new ArrayList<>();
        return readContents(key -> key == attachmentKey, contents::add) > 0
                ? Optional.empty()
                : contents.stream().findFirst();
    }

    /** Returns the number of lost fragments in the ledgers with the selected attachment keys. */
    private long readContents(LongPredicate isSelected, ContentConsumer consumer) throws Exception {
        var lostCount = new AtomicLong();
        List<ByteString> payloads = new ArrayList<>();
        for (CheckpointLedger ledger : Iterables.filter(
                metadata.getLedgersList(), candidate -> isSelected.test(candidate.getAttachmentKey()))) {
            context.salvage().readEntries(ledger.getLedgerId(), 0, ledger.getEntryCount(), (_, fragment) -> {
                if (fragment.isEmpty()) {
                    lostCount.incrementAndGet();
                    payloads.clear();
                    return;
                }
                payloads.add(ChunkFragments.getPayload(fragment.get()));
                if (ChunkFragments.isLast(fragment.get())) {
                    consumer.acceptContent(ByteString.copyFrom(payloads));
                    payloads.clear();
                }
            });
        }
        return lostCount.get();
    }
}
