# Keeping a deleted user deleted

A restore brought deleted rows back, and the advice to repeat the saved request did nothing within the retry horizon. The rejected
options below were reasoned about, not built.

## The record

| Option | Verdict |
|---|---|
| Tombstone rows in the table | They hold the ID, and take capacity on every replica. |
| The table's key hash | It is a bijection of the ID, and changes with the order of the features. |
| A Bloom filter | A false positive loses a row, and 20 billion rows would have many. It also has no order. |
| One record, applied by the command | A deletion during the restore is undone by a later range. |
| **A record per shard of truncated SHA-256 digests** | Chosen. The command applies the union, and each owner applies what it has added since. |

A key for the digest would have to travel with the record, so it would not prevent the testing of guessed IDs. With 20 billion rows
and a full record of 2^21 entries, the chance that a restore wrongly leaves out any row is 0.2%.

## What "after the snapshot" means

A user who was deleted and returned before the snapshot must be restored. Comparing the deletion's time with the snapshot's would depend on
two machines' clocks, and log offsets mean nothing in another cluster. A snapshot therefore stores the record, read before its rows, and
a deletion is later exactly if that copy lacks it. Timestamps only have to rise within a shard. They follow the wall clock so that those of
different shards stay comparable when a truncated record meets a snapshot with other shards; plain counters drift apart.

## Idle disks

BookKeeper closes its journal and entry log by size only.

| Option | Verdict |
|---|---|
| Smaller files | At the peak, hundreds of files per second. |
| Write 64 MiB of padding at intervals | Competes with commits, and needs space on a disk that may be full. |
| Restart storage nodes | A failover per interval. |
| **Set BookKeeper's own rollover conditions by reflection** | Chosen. Its threads replace the files. `DeletionIT` fails if an upgrade renames a field. |

## Fencing consumers and superseded restores

The consumer polled the record every 2 s, so an old Kafka record could create the row again directly after the deletion. A restore checked for
its supersession and then set offsets, so a pause between the two let it overwrite those of a later restore. Both act on an outdated read. The rejected options were reasoned about.

| Option | Verdict |
|---|---|
| The existing ordering marker refuses outdated batches | The first guess, and wrong: a batch that is logged between the deletion's barrier and its marker may be trained after the deletion. |
| A fence before the barrier, and nothing else | The consumer reads the record again before the deletion is in it, and passes. |
| Block sources from that fence until the marker | A crash between the two blocks them forever. |
| Delete twice, around the fence | Reads would see one deletion take effect twice. |
| Filter on the trainers | Every event would need a logged timestamp, and every worker the record of all shards. |
| **Record the IDs, fence, and then delete** | Chosen. No intermediate state blocks anything. |
| A fence refuses every outdated batch | A script that deletes users one by one would starve the consumer. A fence therefore carries its IDs. |
| Each partition stores the latest restore ID | Markers of two restores can arrive in either order, and the checkpoint's format changes. The restore uses the consumer's token instead. |

Fences are only in the leader's memory, and a takeover counts as one. The cost is that a consumer waits for the trainers after a takeover, while Kafka retains its records.
Refusals are rare, so the consumer reads the whole record each time, and the incremental read is gone.

The announcement takes a step of its own. In the simulated flood of deletions, the worst freshness rose to 332 ms, above the limit of 250 ms.
An ingest node now runs 4 deletions at once in place of 8, which restores the earlier rate of steps and halves that of calls.
