package dev.tuvalu.node.recovery;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tuvalu.log.CheckpointLists;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.ChunkFragments;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    private boolean hasLostRetainedLedger;

    /** Reads every fragment, and the last one of each ledger that only a retained checkpoint has. */
    CheckpointScan(RecoveryContext context, CheckpointStore store) throws Exception {
        this(context, context.runOnLoop(store::readMetadata));
        Set<CheckpointLedger> lostLedgers = new HashSet<>();
        for (CheckpointLedger ledger : listRetainedLedgers(metadata)) {
            if (context.isEntryLost(ledger.getLedgerId(), ledger.getEntryCount() - 1)) {
                lostLedgers.add(ledger);
            }
        }
        // A running writer may have replaced or released a checkpoint, and deleted it, meanwhile.
        CheckpointMetadata current = context.runOnLoop(store::readMetadata);
        if (!current.getLedgersList().equals(metadata.getLedgersList())) {
            lostFragmentCount = 0;
        }
        hasLostRetainedLedger = !Collections.disjoint(lostLedgers, listRetainedLedgers(current));
    }

    private CheckpointScan(RecoveryContext context, CheckpointMetadata metadata) throws Exception {
        this.context = context;
        this.metadata = metadata;
        lostFragmentCount = readContents(_ -> true, _ -> {});
    }

    /** Returns the newest intact retained checkpoint from which the steps of {@code log} reach this one. */
    Optional<CheckpointScan> findReplacement(LogScan log) throws Exception {
        for (CheckpointMetadata retained : metadata.getRetainedList().reversed()) {
            if (retained.getChunkCount() > 0
                    && log.findReadableEnd(Math.max(0, retained.getOldestVersion() - 1)) >= getNewestVersion()) {
                var scan = new CheckpointScan(context, retained);
                if (scan.lostFragmentCount == 0) {
                    return Optional.of(scan);
                }
            }
        }
        return Optional.empty();
    }

    boolean hasLostRetainedLedger() {
        return hasLostRetainedLedger;
    }

    /** Returns the oldest version of the first retained checkpoint, or of the committed one. */
    long getFirstRetainedVersion() {
        return CheckpointLists.getFirstVersion(metadata);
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

    private static Set<CheckpointLedger> listRetainedLedgers(CheckpointMetadata committed) {
        Set<CheckpointLedger> ledgers = new HashSet<>();
        committed.getRetainedList().forEach(retained -> ledgers.addAll(retained.getLedgersList()));
        committed.getLedgersList().forEach(ledgers::remove);
        return ledgers;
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
