package dev.tuvalu.node.recovery;

import com.google.protobuf.ByteString;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.ChunkFragments;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What can still be read of one committed checkpoint. One that does not exist has no fragments and the versions 0. */
final class CheckpointScan {
    private final RecoveryContext context;
    private final CheckpointMetadata metadata;
    private long lostFragmentCount;

    /** Reads every fragment. */
    CheckpointScan(RecoveryContext context, CheckpointStore store) throws Exception {
        this.context = context;
        metadata = context.runOnLoop(store::readMetadata);
        readChunks(_ -> {});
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
    void readChunks(Consumer<ByteString> consumer) throws Exception {
        lostFragmentCount = 0;
        List<ByteString> payloads = new ArrayList<>();
        for (CheckpointLedger ledger : metadata.getLedgersList()) {
            context.salvage().readEntries(ledger.getLedgerId(), 0, ledger.getEntryCount(), (_, fragment) -> {
                if (fragment.isEmpty()) {
                    lostFragmentCount++;
                    payloads.clear();
                    return;
                }
                payloads.add(ChunkFragments.getPayload(fragment.get()));
                if (ChunkFragments.isLast(fragment.get())) {
                    consumer.accept(ByteString.copyFrom(payloads));
                    payloads.clear();
                }
            });
        }
    }
}
