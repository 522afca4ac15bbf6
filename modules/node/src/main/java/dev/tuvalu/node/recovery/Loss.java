package dev.tuvalu.node.recovery;

import dev.tuvalu.api.SourceNames;

/** A kind of lost state, and what its loss permits. */
enum Loss {
    EVENTS("Lost events are not trained, although their tokens complete. A retry of their batch is trained or refused;"
            + " after DATA_LOSS, send it with a new batch_id. A Kafka consumer fails at the lost records that precede a surviving"
            + " batch of their source."),
    SHARD_UPDATES("A shard lacks the effect of events that other shards may have, so sending those again can train the"
            + " others twice. Restore a snapshot to make the shards agree."),
    FINGERPRINTS(
            "A partition that has lost fingerprints of trained batches refuses new batches, deletions and imports for"
                    + " ingest.retry_horizon, because a retry would take effect twice. Once no client retries a batch from before the"
                    + " loss, end that with: tuvalu sources --remove '" + SourceNames.LOST_FINGERPRINTS_MARKER + "'"),
    SOURCE_OFFSETS(
            "A source whose offset may be wrong is removed, so its Kafka consumer stops until it is given --skip-to."),
    ROW_OPERATIONS("Deleted rows may return, at once or with a restore. After the last batch is sent again, repeat the"
            + " recent restores, imports and deletions, each deletion with a new batch_id.");

    private final String consequence;

    Loss(String consequence) {
        this.consequence = consequence;
    }

    String describeConsequence() {
        return "CONSEQUENCE: " + consequence;
    }
}
