# Exactly once from Kafka

## Problem

Kafka delivers at least once: after a kill or a rebalance, the next consumer starts at the last committed offset. Ingest's
fingerprints do not cover that. They match only a batch with the same boundaries, and they expire after
`ingest.retry_horizon`, while a consumer may stay down, or paused, for any time.

## Options

Only the last was built; the others fail on paper.

| Option | Fault |
|---|---|
| Batch IDs from offsets, with boundaries at multiples of N | A quiet partition waits for N records, or its partial batch differs after a restart. The horizon still applies. |
| Commit each batch's boundaries to Kafka before sending it | One more round trip per batch. After the horizon, nobody knows whether the last batch was saved, so it is lost or doubled. A paused consumer that wakes after the horizon doubles it too. |
| The same, with fingerprints that stay until the consumer releases them | Correct only while Kafka keeps the group's offsets, which expire after 7 days. A stale consumer can resend a released batch. |
| Kafka transactions | They cover only writes to Kafka. |
| **The cluster stores each source's offset with the events** | Needs a field in the API, the event log and the checkpoint, and ties a Kafka partition to one worker. |

## First design

A batch names a source and a range of offsets. The source's name selects the partition, whose leader logs the batch only if it
starts at or above the source's offset. Every response carries the committed offset. So no epoch or fencing is needed: any number
of consumers may send any ranges of the same records. Such batches use no fingerprint memory.

- **No call reads the offset.** A consumer starts at Kafka's committed offset, and its first response corrects it. The cost is
  that the invalid records of that first batch are copied to the dead-letter topic again.
- **Gaps are accepted.** Transaction markers, compaction, retention, batches with only invalid records and an operator who skips
  bad events all make gaps. Requiring equality would need empty batches and a call to set the offset. In return a consumer may
  have only one batch per partition in flight, so it decodes the next one meanwhile, and batches hold up to 10,000 events.
- **Offsets never expire,** since any expiry would be another horizon. Their number is limited instead. Nothing removes the
  offsets of an abandoned group yet.
- **The name contains the topic's ID.** With the topic's name, a recreated topic would be skipped up to the old offset.
- **Dead letters go to a topic, before their batch.** A local file would be lost with its container, and after the batch a kill would lose
  them. They are therefore written at least once, not exactly once.
- **`auto.offset.reset` is `none`.** With `earliest`, Kafka's client skips deleted records with an informational message, and after a
  truncation it rereads offsets that the cluster then discards as duplicates.

## The cluster's offsets decide

The first design prevented duplicates but not losses. Its first two choices were wrong guesses: a consumer started at the group's
offset in Kafka, and ingest accepted the gap. Whatever moved that offset skipped records without an error: a second cluster in the group, a
restore into a new cluster, a commit to a recreated topic of the same name, a truncated log.

Ranges must now be adjacent. They include offsets without events, and a batch may be empty, so transaction markers and compaction make no gap.
Trailing markers are saved too, or their deletion by retention would look like lost records. A gap is an error and not a response with a lower offset,
which an existing connector would take for success.

| Problem | Rejected | Chosen |
|---|---|---|
| Two clusters in one group | The cluster's ID in `group.id` breaks ACLs and lag monitors. Refusing the second cluster prevents a migration with both running. | An assignor that divides all partitions once per cluster |
| A recreated topic | Checking the ID only at an assignment: the client keeps its offsets without a rebalance. | One metadata request between each fetch and its batches |
| A truncated log | Rewinding automatically, which would let a write token train records twice | The leader epoch is stored with the offset, and the error names the divergence. |
| A removed or lost offset | Treating the source as new, so that a supervisor's restart trains the topic again | Commits carry the cluster's ID. A commit without a stored offset is an error. |
| A rewind that a retry delivers twice | Compare-and-set: a replay of an idle topic ends at the same offset again. | The update has a fingerprint, as any batch. |
| Offsets of a snapshot | An exact cut needs a pause of training. | Offsets from before the first row, which lose nothing, and from after the last, which bound the repeats |
| A replay recreates a deleted user | Deleting again afterwards also removes users who have returned, and writes the ID to disk first. | The consumer drops records older than the deletion. |
| Unbounded heap | A byte limit alone: one poll of 10,000 decompressed records can exceed it. | Polls of 250 records, joined into rounds of 3 MiB, under a limit of 128 MiB |

## Failures

- The test's idempotent producer wrote to a topic that it had just created. The broker then refused sequence number 0 for two
  minutes, after accepting later ones, and those records were lost. The dead-letter producer also writes to a new topic, so it
  runs without idempotence.
- `LeaderRouter` retried every error but `OVERLOADED`, so the limit on sources would have appeared as a timeout.

## Throughput

The first series ran at a machine load of 70 to over 400: 259,000 and 221,000 events/s with one partition, and 261,000, 302,000 and
316,000 with sixteen. The third run with one partition coincided with the highest load and did not finish in 5 minutes. Its logs
were not kept, so its cause is unproved. The second series ran at a lower load, and gave 245,000 to 379,000 and 279,000 to 464,000.
No run had an idle machine.
With adjacent ranges, small polls and the check of the topic's ID, one run each at a load of about 60 gave 393,000 and 426,000 events/s, at 3.8 and 3.6 µs of CPU per event instead of 3.1 to 3.8.
