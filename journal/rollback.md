# Undoing bad events without a snapshot

Poisoned labels could be undone only from a manual snapshot and the operator's own copy of the events, in an estimated 3.5 hours at full size. The rejected options below
were reasoned about, not built.

## Where the earlier rows come from

| Option | Verdict |
|---|---|
| Invert the steps, from the live rows | Its time would follow the changed rows alone. But a step replaces the optimizer state, and omits the old value of an evicted, promoted or rewritten row. |
| Log each row's old value at its first change in a minute | An estimated 30% more log bytes, all the time, for a command that may never run. |
| Keep those values in the trainers' memory | Gigabytes, and a restart loses them. |
| **Keep an older checkpoint and the later steps** | Chosen. Nothing more is written, and only deletions are delayed. The command reads the whole checkpoint, so **its reading follows the model's size**, and only its writing the changed rows. |

The replay runs in the command, with the code of `snapshot`, so that it takes no memory from a trainer.

## No cut

The plan was a cut every minute. That would hold all owners periodically, collide with the cuts of snapshots, and round `--to` to a minute. Instead each shard returns to its own last step without a bad event.
A copy of an event near that point lists the shards that already have it, and the worker drops their gradients. The same list serves the other end, where the shards pause at different watermarks.

## Events during the rewrite

| Option | Verdict |
|---|---|
| Keep training, as a restore does | An event is lost in each row that is written after it. |
| Add the difference to the live rows | Exact counts without a pause. But a hot row has unlearned the poison by then, and the difference would poison it with the opposite sign. |
| Drop the gradients, and copy those events too | Their tokens would claim an effect that they lack, and a killed command would lose them. |
| Lower the watermarks, and let the workers read the log again | No copies. But tokens, truncation, proofs and repairs all rely on rising watermarks. |
| **Pause the owners** | Chosen. The backlog keeps the events, and `age_ms` tells the truth. The pause is in the steps, so it survives a failover, and it is a lease, so a killed command stops the training for 15 s. |

A rollback is a restore to the cluster. That gave it the verdict's cause, the sequence numbers, the supersession and the fence against an earlier command's copies.

## Deleted IDs

`consume` drops a record that names a deleted ID. Here that would take a good event from the clip's row. Dropping only that row's gradient would put the ID back into the log. A copy therefore names a random
substitute, whose rows are deleted at the end. The order comes from the logs' own markers, so no clocks are compared.

## Measurements

All ran on 32 cores at a load average of 170 to 380 from other work, so they bound nothing. Each has one run.

| Rows | Undone events | Rewritten rows | Events trained again | Command, s | Its pause, s | Its CPU s |
|--:|--:|--:|--:|--:|--:|--:|
| 5M | 30 s at 200,000/s | 2.8M | 5.8M | 102 | 45 | 87 |
| 3M | 25 s at 200,000/s | 3.0M | 0.4M | 37 | 15 | 34 |

The target, 150M events within 60 s, is 25 times as large, and **is not shown**. The second run's profile is mostly `MemorySegment` accessors that the JIT compiler had not inlined yet, so its CPU time does not extrapolate.
Two gains are untried: the steps before `--to` are applied to both replays, and both replays could reach the log's end before the pause.

The cost of retention was measured at 100,000 events/s with a checkpoint every 8 s, alternating `log.retention`. The noise exceeds any difference. The whole processes' CPU time, with their start, was 169 to 206 s for the trainers without retention, and 152 to 197 s with it.

| `log.retention` | Busy cores: trainers; storage | Freshness p50, ms |
|---|---|---|
| `0s` | 2.2, 2.2, 1.5; 1.6, 1.4, 1.0 | 127, 143, 13,042 |
| `15m` | 2.4, 1.9, 2.3; 1.6, 1.4, 1.6 | 34, 1,081, 14 |

A script also recorded 16,900 batches and 1,881 deletions across 13 rollbacks of real processes, with rows on disk, 4 kills, 5 pauses, 4 partitions and 4 killed commands. Every count was exact, and no deleted user was read.

## Wrong guesses

- The first version compared `--resume-at` with `Topology.unix_ms`, which a client's cached topology omits. The simulator could not show that. The command now waits for an entry of that time in every log, which is also the stricter condition.
- The first tests never read a checkpoint with dormant rows: with the default retention they kept only the empty state, and replayed every step.

## Renewals in the simulation

The command renewed its pause from a thread of its own, which the simulation never ran. One fault seed, with 100 s of changed rows, then failed after its faults had ended, because a shard went 15 s without a call.
The renewals now pass through `ClusterHistory`, and the simulation sends them in virtual time. A model reviewer found the test as strict as before, with two gaps: the simulation sends each renewal to every trainer,
and nothing bounds a shard's wait any more. Why that wait was so long in this seed was not examined.

## Deleted numbers

A deletion stays in effect while earlier events are trained again. If all rows of an event's number are deleted, it trains a random row between 1e120 and 1e270, which the command then deletes.

## An open stall after a lost rollback

In one of two complete runs of `MetadataRecoveryIT`, the last `rollback --allow-incomplete` failed. It stayed in the `waitUntilVisible` that follows its beginning in `ModelRollback.rewindModel`, for all 300 s.
The repaired shard 0 and the dense shard had lost an earlier rollback, and the trainers had restarted 30 s before. The shards kept committing steps, and no node logged an error.
That wait reads every sparse shard and scores with `require_dense`, and its error does not say which of the two lacked the token. The test is unchanged.
