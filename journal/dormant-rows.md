# Dormant rows on local disks

## Problem

Twenty billion rows in memory needed 987 machines and 1,024 shards. Half of that layout failed 15% of its requests, because packets grow with shards. With 24
shards the same code was as fresh as at the peak, so the rows had to leave memory.

## RocksDB or our own files

I built the paged files first and measured afterwards, which is the wrong order. `scripts/benchmarks/run.sh dormant.StoreBenchmark paged|rocksdb DIRECTORY 512`:
51M rows of 64 B, direct I/O, an otherwise idle four-core VM, three alternating runs. The phases follow each other, so no read competes with a compaction.

| | Paged files | RocksDB 9.9 |
|---|--:|--:|
| Memory per row, B | 1.39 | 1.53 |
| CPU per present key, us | 68.6, 68.0, 68.6 | 92.9, 90.3, 72.4 |
| CPU per absent key, us | 2.8, 2.5, 2.2 | 4.6, 5.0, 4.5 |
| CPU per demoted row, with 0.78 promotions, us | 15.5, 15.0, 14.8 | 6.4, 6.8, 5.8 |
| Bytes written per demoted row | 6,736 | 225 |
| CPU to erase one deleted ID, ms | 13, 14, 17 | 2,037, 2,000, 1,924 |
| Bytes written for that, MB | 6.8 | 240 |

RocksDB wins clearly on writes, although 4M demotions do not reach its steady state. It loses a little on reads, which are most of a holder's work, and
clearly on erasure, unless deletions are batched. Speed alone would not justify our own files. What does is that all copies have the same immutable files, named by the log:
a restart, a transfer and a checkpoint then move only the files that differ, and a digest is stored with each. RocksDB compacts differently on each node, so all four would need a second format.

## What failed

- **The first preload stalled at 6M rows.** It touched users and authors cyclically, so each event read the disk. The benchmark now preloads in order.
- **Sending the active set last was not enough.** Partitions drain a backlog at different speeds, so other rows demoted it again. The generators now wait until those are trained.
- **Limiting a step by the previous step's reads flapped.** A new owner had no estimate, waited 2 s for its first step, and lost the shard to a standby that did the same.
  It now samples the step's own keys.
- **A read of a replaced file ended the ownership.** Files are released after 2 s; the owner now repeats the read.
- **Trainers and replicas had different digests,** because the digest used a byte offset. The [history checker](history-checker.md) found it, and three further faults.
- **Hand-overs aborted every checkpoint of a preload,** so a restart replayed the whole log. See [the detector](failure-detector.md).

## A billion rows

2M events/s and 300,000 requests/s for 5 minutes, with 24 shards and trainers; a holder, a scorer and a trainer were lost in each run. Both audits passed.
The preload took 6 minutes, with `controller.failure_timeout = 6s` on the coordinators, and wrote each row 12 times.

| Run | Calls/s of a scorer, at most | Scoring p50 / p99 / worst 10 s, ms | Freshness p50 / p99, ms | Busy cores of a scorer |
|---|--:|--:|--:|--:|
| A sixth of the traffic and 60M rows, 2 x 2 holders, 10 scorers, no fault; three runs | 4,000 | 14-16 / 29-34 / 30-35 | 37-43 / 79-121 | |
| 2 x 24 holders, 64 scorers, tick of 10 ms | 4,000 | 26 / 88 / 184 | 207 / 1,614 | 3.1 |
| 6 x 6 holders, 76 scorers, tick of 15 ms, new relays | 1,600 | 24 / 64 / 143 | 146 / 647 | 2.7 |

The last run changed five things at once, so their separate gains are unknown. I expected its scorers to need 2.2 cores, and was wrong: their data loops fell only from 0.91 to 0.86.

In that run a request spent 12 ms in its scorer on average. Its per-second p99 had a median of 55 ms, and a correlation of 0.87 with that of acknowledgements and 0.76 with the generators'
lateness. Neither touches a scorer or a holder, so the spikes probably come from the shared hosts or the generators; the floor was not measured beside it. The median is ours. Untried: returning each
request of a `ScoreBatch` when it is complete, reading a call's pages concurrently, and keeping popular dormant rows in the scorers' spare memory.

A holder's calls take 18 us per key, against a target of 5. A call has only about six keys, and Java's samples show the lookup as a small part; the rest is the
network stack. Longer rounds would lower it and add latency.

With 5% uniform IDs the admitted requests have a p99 of about 140 ms. A holder refuses at 1,024 waiting reads, which I estimated as 20 ms but which is 30 or more here, and hedges double the reads.
