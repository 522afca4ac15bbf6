# Why appends are sometimes slow

## The problem

After the [change to a single write](single-write.md), two of three runs at 1M events/s had [worse tails](one-machine-limits.md#after-the-change-to-a-single-write) than the previous build, with slow appends.
**The cause is in the VMs' disks, and is not fixed.** All runs below used 32-core AMD EPYC VMs that ran nothing else, and every audit passed. Latencies are in ms.

## Which seconds are slow

I sampled each stage's histogram every 1 to 3 s, beside the block device's counters, steal, the GC logs and a probe that fsyncs 4 KiB. These are intervals of one VM without steal. The last column is the bound of the histogram's bucket.

| Interval | MB/s | Discards, MB/s | Writes/s | Mean write | The probe's slowest fsync | Append p97 |
|---|--:|--:|--:|--:|--:|--:|
| Normal | 260 | 0 | 8,400 | 0.17 | 5 | 7.5 |
| More bytes, presumably checkpoints | 364 | 0 | 8,400 | 0.18 | 4 | 10 |
| A mild episode, which can last a whole run | 232 | 0 | 5,500 | 0.51 | 7 | 15 |
| A severe episode | 204 | 0 | 3,100 | 2.7 | 154 | 500 |
| Deletions, with `log.retention = 20s` | 441 | 209 | 1,400 | 8.1 | 64 | 150 |

In an episode the device takes longer for the same traffic, and an fsync needs about four writes and a flush. Trainers' pulls and computations keep their times. The previous build, 5f1c16d4, had such runs too: one without steal had an acknowledgement p99 of 52.

## Without Tuvalu

Four Python processes each wrote and fsynced 130 KiB every 2 ms, in files of 64 MiB. These runs are from one VM, in this order. Latency counts from the scheduled time, and is that of the worst process.

| Blocks | Other busy cores | Seconds | p50 | p99 | p99.99 |
|---|--:|--:|--:|--:|--:|
| New | 15 | 200 | 1.6 | 274 | 419 |
| Reused: four files per process | 15 | 200 | 0.5 | 1.1 | 7.0 |
| New | 0 | 200 | 0.8 | 23 | 150 |
| New, and discards of 269 MB/s after 70 s | 15 | 130 | 0.9 | 16 | 117 |
| Reused | 15 | 160 | 0.5 | 1.6 | 7.5 |

So sustained writes to new blocks suffice. The host's write-back or allocation is the likely mechanism, but a guest cannot see it. The first row was also the first to touch the VM's memory.
On another VM, 62 s of new blocks had a p99 of 1.1, so the episodes depend on the host or on the written volume.

## Wrong guesses

| Guess | Measurement |
|---|---|
| The page cache grows into untouched memory | That raises the journal threads from 0.35 to 1.2 cores, but the mean append only from 2.9 to 3.9. In the Python load, dropping the pages raised the p99 from 1.1 to 3.4. |
| Garbage collection | Episodes occur without a pause. The longest pause of a storage node was 21. |
| Checkpoints | They add about 130 MB/s, with and without slow appends. They may still start or worsen an episode. |
| Fragmented journal files | They had 3 to 9 extents in both fast and slow runs. |
| The number of shard threads | All three runs with eight threads had a mild episode, and none of the six others. In another order, both counts had fast and slow runs. |

The larger preallocation and the new step encodings were not varied, because the load without Tuvalu has the same episodes.

## The steady state is worse than the standard run

That run ends before `log.retention` deletes anything. With a retention of 20 s, checkpoints, compaction and discards coincide, and the disk writes 430 to 490 MB/s. Compaction was up to 124 MB/s of that.
One such period lasted 15 s, with an append p97 of 100 to 250. Runs of 120 s with little steal had a freshness p99 of 157 with that retention, and of 338 with the default. One of 200 s had 2,359, with 416 s of steal.

## Not built

**Reusing journal files** is the remedy that these figures support. It needs a [generation in each record](append-tails.md#not-built), which changes the stored format, and it would reuse blocks only after `log.retention`.
The Python load reused 1 GB, so the gain for 200 GB is unknown. A lower rate of compaction was not tried.
