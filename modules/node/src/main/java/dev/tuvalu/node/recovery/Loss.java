package dev.tuvalu.node.recovery;

/** A kind of lost state, and what its loss permits. */
enum Loss {
    EVENTS("Lost events are not trained, although their tokens complete. A retry of their batch is trained or refused;"
            + " after a refusal, send it with a new batch_id. A Kafka consumer skips the lost records that lie below the"
            + " cluster's source offsets."),
    SHARD_UPDATES("A shard lacks the effect of events that other shards may have, so sending those again can train the"
            + " others twice. Restore a snapshot to make the shards agree."),
    FINGERPRINTS(
            "Without its fingerprint, a batch that a client sends again is trained twice, and recreates the rows that"
                    + " were deleted after it. A source whose offset may be too low is removed, so its Kafka consumer stops until"
                    + " it is given --skip-to."),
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
