# Following another cluster

A variant, a standby or more shards needed a second cluster and a paused application. Without the pause, a tester's new cluster lacked a third of the batches, and sending
them again trained others twice. Options without numbers were reasoned about, not built.

## What is copied

| Option | Verdict |
|---|---|
| Convert entries back to `SendEvents` | It would reuse all validation. But an action's name is not logged, and a new append time reorders a user's swipes across partitions, by minutes while catching up. |
| One stored batch per batch of the source | A source has one batch in flight, so 500 events per commit. |
| **Merge entries into one stored batch, with runs of original times** | Chosen. A batch takes everything that arrived during the previous commit, up to 50,000 events. |

The target's sources are named by its `restore_id`, so a new restore starts at its own cut and no offset is ever rewound. The offset is the log's own.

## Deletions

The follower waits at the same `after_offsets` as a shard, and calls `DeleteRows`. No event that must follow a deletion is copied before the offset passes it, so
a crash may repeat the deletion. That costs about eight commits per call, against five in the source, which also runs calls concurrently. Comparing the deleted IDs with the
buffered events would let unrelated deletions share a call. It needs buffers that all partitions share, and was not built.

## Promotion

| Question | Choice |
|---|---|
| Where does a retry's fingerprint go? | The routing hash is not stored, only its remainder by the source's partition count. Every partition with a matching remainder gets the fingerprint. Asking the source at each retry would need its credentials in the target. |
| When are fingerprints copied? | An hour has 14M at the peak, so all are copied before the refusal, and only the latest after it. They are shuffled, because the order of one table's slots is the worst one for another. |
| What if a client changes early? | The target refuses writes first. In the simulation, all writers change at the first refusal, with batches in flight. |
| How is a refusal stored? | As a pseudo-source in every partition. Checkpoints, standbys and `tuvalu sources` then need nothing new. |

## Wrong guesses

- Retention first used the ledgers' creation on the wall clock. The simulator's clocks differ by up to an hour, and a new leader deleted everything that a follower needed. Ledgers now record a monotonic duration.
- A node that has just started returns a topology without a cluster ID, which the follower took for another cluster.
- The first promotion caught up twice and then refused events. On an overloaded machine the target was still minutes behind. It now repeats that until one round takes under 3 s.

## Measurements

Two default local clusters with one replica each, on 18 cores at a load average of 220 to 320. Each figure is one run.

| Measure | Result |
|---|---|
| Freshness of 400 probes under 50,000 events/s, p50 and p99 | Source 101 and 646 ms, target 107 and 713 ms. The difference per probe was 6 and 395 ms. |
| Lag under `bench --event-rate 1000000`, of which the source accepted up to 740,000 | At most 0.4 s |
| A backlog of 25.9M events | Saved in 18 s, with 14 s of the command's CPU time. The target trained 0.8M events/s. |
| From the source's refusal until the target accepted writes | 0.4 s |
| 100 sequential deletions | 5.5 s in the source, and 2.3 s more in the target |

A history check on real processes sent 327,336 events and 461 deletions from 12 writers, through kills, pauses and dropped packets of ingest nodes, trainers, storage nodes and the
command. The first promotion was killed at the first refusal. The target, with other shards, partitions and features, had every expected `event_count`, also after retries of the source's batches.
