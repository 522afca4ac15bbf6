# Slow appends on a shared disk, and the cost of ingest

## The problem

At 1M events/s on one machine, acknowledgements had a p99 of 33 to 498 ms against a target of 25 ms, and the mean append to the event log took up to
83 ms. [Skip records](skip-records.md) were suspected, but [earlier versions](single-machine.md#open-questions-at-8913874) had the same runs without an explanation.

I sampled the block device's counters beside the load, with a probe that fsyncs 4 KiB every 20 ms. The storage nodes write 520 to 560 MB/s, because each
logged byte goes to the journal and to an entry log on three nodes. Three mechanisms made the tail:

1. **Entry logs were flushed in pieces of 4 MiB**, by four nodes at once. A journal's fsync waits behind those.
2. **A deleted file of 64 MiB occupies the disk for 25 to 30 ms**, because the file system discards its blocks. Journals alone delete four per second, and a truncation
   deletes dozens in a row.
3. **A slow fsync capped a partition's throughput.** Two appends of 8,000 events were in flight, so at 60 ms per fsync a partition took 267,000 events/s and
   received 250,000. The queue then drained slowly: fsyncs of 60 ms gave an acknowledgement p99 of 199 ms.

Skip records only add bytes to these. The other suspects, which were the zones' check and a map access per append, are below 1% of the profiles.

A model of the disk's load shows the first mechanism alone: four processes fsync 32 KiB every 3 ms, and four write 64 MiB every 2 s. One run each, on a busy machine:

| Bulk writes | Small fsync p50 / p99, ms |
|---|---|
| None | 0.39 / 0.6 |
| Pieces of 4 MiB | 0.53 / 10.3 |
| Pieces of 512 KiB | 0.59 / 2.0 |
| None, and the small writes reuse allocated blocks | 0.29 / 0.6, and 141 us of CPU instead of 194 |
| None, with `fallocate` | 0.69 / 1.1 |
| None, with direct I/O | 0.39 / 1.3 |

## The changes

| Change | Reason |
|---|---|
| Entry logs are flushed every 1 MiB | Mechanism 1 |
| `SpaceReclaimer` shortens a deleted file by 4 MiB at a time, for a sixth of the time | Mechanism 2. It frees a file at once after 30 s, or when the disk is nearly full. |
| Up to eight full entries are in flight | Mechanism 3 |
| `BatchCoalescer` passes a busy node's batches to the leader every 5 ms, on the cluster's clock | One entry per tick instead of nearly one per batch, and one fsync for all partitions. A lone batch does not wait. |
| A bookie appends on its I/O thread, and its client has one thread of each kind | Each wake-up costs about 50 us on these VMs, which is more than the work. |

All but the third ran alternately with their parent, on an otherwise idle VM with 32 cores. Every audit passed.

| | Before | After |
|---|---|---|
| Acknowledgement p99, ms | 88, 33, 199 | 14, 85, 40 |
| Freshness p50 / p99, ms | 75 / 260, 53 / 160, 50 / 219 | 20 / 51, 44 / 124, 20 / 61 |
| The probe's slowest fsync in a typical 2 s, ms | 13, 11, 15 | 5, 6, 5 |
| Cores of ingest nodes | 2.2, 2.4, 2.4 | 1.8, 1.9, 1.8 |
| Cores of storage nodes | 3.6, 2.6, 2.6 | 2.0, 2.1, 1.9 |
| Of their append threads alone | 0.29, 0.30, 0.32 | 0 |

The changes were not timed separately. The remaining tails coincide with fsyncs of 30 to 60 ms in a run's last seconds, in both versions and without
more traffic, so the host's own write-back is the likely cause.

So the target of 25 ms was met in one run of three. One later run had a stall of 3 s. One at 2M events/s reached only 872,000, with appends of 984 ms, while the host withheld about four
cores. That rate needs 1.1 GB/s from the one disk, whose sustained rate was not measured.

## Ingest CPU

A batch of 500 events cost 350 us on a public thread, of which SHA-256 was 10 us. Code runs with cold caches after each wake-up, so streams and repeated passes cost far more than in
a microbenchmark. These are single runs at 1M events/s on a heavily loaded machine, without the JIT's threads:

| Version | Cores of both nodes | Wake-ups per second | `encodeBatch`, samples in 9 s |
|---|--:|--:|--:|
| With the changes above | 1.53 | 14,700 | 929 |
| All partitions on one loop, and `EncodedColumn` converts each ID once | 1.27 | 10,900 | 386 |

**The target of 1.2 cores is not confirmed.** Public threads take 0.52 cores, the loop 0.23, BookKeeper's client 0.25, and the workers' streams 0.11. The client always completes an
append on a second thread, which no setting avoids.

## Not built

- **Reusing journal files** would save the discards and a quarter of each fsync. BookKeeper's records have no generation, so a replay would take a reused file's old records for new ones,
  and `JournalRepair` would take them for damage.
- **Journal files as entry logs** would halve the bytes. Both have the same records, so the index could point into a closed journal file. It changes the
  stored format, the repair of torn files and garbage collection. This is the largest remaining gain.
- **Compressing event entries.** IDs are 32 of an event's 34 bytes, and hashed IDs do not compress.
