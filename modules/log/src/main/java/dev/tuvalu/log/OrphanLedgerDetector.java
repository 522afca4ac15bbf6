package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import java.util.List;
import java.util.Set;

/**
 * Identifies orphans: ledgers that a metadata version later than their label omits. An orphan can never be listed again,
 * so a stale read of the metadata is harmless.
 */
public final class OrphanLedgerDetector {
    private OrphanLedgerDetector() {}

    /** Returns the IDs of the orphans among {@code ledgers}, whose labels name {@code path}. */
    public static List<Long> selectOrphans(String path, VersionedValue stored, List<LabeledLedger> ledgers) {
        Set<Long> listedIds = Set.copyOf(decodeListedIds(path, stored));
        return ledgers.stream()
                .filter(ledger -> stored.version() > ledger.label().pathVersion())
                .map(LabeledLedger::ledgerId)
                .filter(ledgerId -> !listedIds.contains(ledgerId))
                .toList();
    }

    private static List<Long> decodeListedIds(String path, VersionedValue stored) {
        if (path.startsWith(Log.PATH_PREFIX)) {
            LogMetadata log =
                    MetadataCell.decodeMessage(path, LogMetadata.parser(), LogMetadata::getFormatVersion, stored);
            return Lists.transform(log.getLedgersList(), LogLedger::getLedgerId);
        }
        checkArgument(path.startsWith(CheckpointStore.PATH_PREFIX), "path=%s is neither a log nor a checkpoint", path);
        CheckpointMetadata checkpoint = MetadataCell.decodeMessage(
                path, CheckpointMetadata.parser(), CheckpointMetadata::getFormatVersion, stored);
        return Lists.transform(checkpoint.getLedgersList(), CheckpointLedger::getLedgerId);
    }
}
