# Restoring, importing and deleting by one mechanism

A model had no backup, no way back from mislabelled events, a fixed shard count and no deletion. All four need the same
thing: a change of rows that is not training, takes effect once, and has a defined order against events. The rejected options
below were reasoned about, not built.

## The path of a change

| Option | Verdict |
|---|---|
| Install a snapshot as the shards' checkpoints | Every copy would reload, so scoring stops. It needs the cluster secret and an equal shard count. |
| Call the owners directly | Half the disk writes, but it needs its own deduplication in the shard state, and fails while trainers are down. |
| **An entry of an event log** | Chosen. Fingerprints, watermarks, backpressure and failover exist already. A row is written to two logs. |

The row column needed no change, because it had keyed rows and tombstones. The optimizer column gained a second kind of entry.

## Order against the other partitions

An event that was acknowledged in another partition may still be untrained, and would create a deleted row again.

| Option | Verdict |
|---|---|
| Log the deletion in every partition | The last copy also deletes a row that a later event has created. |
| Ingest waits until a barrier is trained, and then logs | Training needs no change, but the call fails during a backlog or a training outage. |
| The worker waits | It would poll every shard, and one stalled shard would stop its partition. |
| **Log the barrier with the operation, and let the owner wait** | Chosen. Events pay one check of an empty map per push. |

The barrier alone leaves the opposite race: an event sent after the deletion's response can overtake it, and be deleted with the
old row. Ordering markers in the other partitions prevent that. They cost an append per partition and make every worker end a batch,
so a restore, with about 16,000 operations at 200M rows, has none, and waits for visibility instead. An ingest node runs eight
deletions at a time for the same reason.

A marker must start a range. Inside one, it would hold back the earlier events for which the deletion itself waits.

## Removing the rows that a snapshot lacks

| Option | Verdict |
|---|---|
| Clear the shard first | Scores come from an empty model for minutes. |
| Mark restored rows, and sweep the others | Needs a bit per row and state across failovers. Both sets of rows must fit at once. |
| Compare keys in the command | Downloads the whole model, and needs memory or disk for its keys. |
| **Each part replaces a range of key hashes** | Chosen. It is stateless and idempotent, and a row goes from its old to its restored value in one step. |

A range is independent of the receiver's shard and segment counts, but not of feature IDs, which are hashed. Features at another index therefore take a
second pass. A range with over 32,768 rows to delete takes several steps, of which only the last advances the watermark.

Unlike [an export](export.md), a snapshot is not of one version per shard. That would take a shard's memory in the command, and would still not align the shards.

## Speed

[The documentation](../docs/performance.md) has the figures. All runs shared the machine with other work. With 10M rows, an earlier series
took 13 to 16 s per snapshot and 28 to 33 s per restore, and a run under the profiler 29 s and 46 s. With 20M rows the first pair took
19 s and 34 s. The next snapshot took 280 s, while the whole machine was out of memory, and that series ended there.

No method had a tenth of the samples in the command, an ingest node or a trainer. The largest were SHA-256, protobuf's repeated
fields, and the search for retained rows. Nothing was tuned.

## Erasure

The first test deleted an ID, restarted each storage node at once, and failed: one node still had the ID in its *new* entry log minutes
later. The restart must have preceded the deletion of the ID's ledgers, while a journal replay, a repair or a compaction could still copy an entry. The documented stages are
therefore sequential. BookKeeper closes its files by size only, so an idle cluster needed [a timed rollover](deletion-record.md#idle-disks).

## Speed at 10M rows

`scripts/benchmarks/snapshot.sh 10000000` on 12 cores of a busy machine, before restores were logged: a snapshot took 6.6, 8.7 and 15.4 s, and a restore 15.8, 16.4
and 21.1 s. The scoring p99 at 50 requests/s stayed between 5 and 15 ms. I stopped the later restore of 206M rows after 325 s; [its profile](restore-speed.md) explains why.
