package dev.tuvalu.simulation.history;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.EventBatch;

/** A batch in a partition's event log; {@code endOffset} is one past the offset of its entry. Its events or its operation, or both, are empty. */
public record CommittedBatch(
        Fingerprint fingerprint, int partition, long endOffset, EventBatch events, RowOperation operation) {}
