package dev.tuvalu.storage.bookkeeper;

import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import java.util.List;

/** Interprets the metadata of a log or checkpoint, whose format this module does not know. */
public interface OrphanSelector {
    /** Returns the IDs of those {@code ledgers} that {@code path}, which labels them all, can never list again. */
    List<Long> selectOrphans(String path, VersionedValue stored, List<LabeledLedger> ledgers);
}
