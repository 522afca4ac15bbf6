package dev.tuvalu.simulation.history;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.core.data.EventBatch;

/** A batch in a partition's event log; {@code endOffset} is one past the offset of its entry. */
public record CommittedBatch(Fingerprint fingerprint, int partition, long endOffset, EventBatch events) {}
