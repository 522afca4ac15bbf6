# Training past a stalled shard

A worker kept each batch until every shard had committed it, so one stalled shard stopped all of them once 16 MiB were waiting.

| Option | Result |
|---|---|
| Drop the stalled shard's gradients, and recompute them from the event log in a second pass | Not built. Its memory is constant, but it doubles the pulls during the catch-up and needs a second worker per partition. |
| **Keep only that shard's gradients** | Chosen. They are about a sixteenth of a batch. A quarter of the heap and twice `serving.max_lag` bound them. |
| Train with default values for rows that cannot be read | Rejected: it writes wrong gradients into the healthy shards. A worker that reaches neither the owner nor a standby waits. |

A shard counts as stalled after 500 ms without a commit. That time first restarted whenever a reopened stream reported an old commit, which paused the
healthy shards for up to 250 ms at the first stream timeout. `StalledShardTest` found it.
