package dev.tuvalu.simulation;

import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.testkit.SimulatedMetadataStore;
import java.util.HashMap;
import java.util.Map;

/** Identifies the writer of a log's ledger. The epoch does not suffice, because a takeover may repeat it. */
final class LogWriters {
    private final SimulatedMetadataStore store;
    private final Map<LedgerLabel, Long> writerIdsByLabel = new HashMap<>();

    LogWriters(SimulatedMetadataStore store) {
        this.store = store;
    }

    /** Returns the metadata version at which the creator of the ledger with {@code label} claimed the log. */
    long findWriterId(LedgerLabel label) {
        return writerIdsByLabel.computeIfAbsent(label, this::findClaimVersion);
    }

    /** A claim leaves the list of ledgers unchanged, unlike a rollover or a truncation. */
    private long findClaimVersion(LedgerLabel label) {
        long claimVersion = MetadataStore.ABSENT_VERSION;
        LogMetadata previous = LogMetadata.getDefaultInstance();
        for (VersionedValue stored : store.listValues(label.path())) {
            LogMetadata metadata = StoredMessages.parseMessage("log metadata", LogMetadata.parser(), stored.value());
            if (stored.version() <= label.pathVersion()
                    && metadata.getLedgersList().equals(previous.getLedgersList())) {
                claimVersion = stored.version();
            }
            previous = metadata;
        }
        return claimVersion;
    }
}
