# Dormant rows on local disks

## Problem

Twenty billion rows in memory needed 987 machines and 1,024 shards. Half of that layout failed 15% of its requests, because packets grow with shards. With 24
shards the same code was as fresh as at the peak, so the rows had to leave memory.

## RocksDB or our own files

I built the paged files first and measured afterwards, which is the wrong order. The benchmark was `dormant.StoreBenchmark paged|rocksdb DIRECTORY 512`, which commit 2193a2d8 still has:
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
lateness. Neither touches a scorer or a holder, so the spikes probably come from the shared hosts or the generators; the floor was not measured beside it. The median is ours. 

A holder's calls take 18 us per key, against a target of 5. A call has only about six keys, and Java's samples show the lookup as a small part; the rest is the
network stack. Longer rounds would lower it and add latency.

With 5% uniform IDs the admitted requests have a p99 of about 140 ms. A holder refuses at 1,024 waiting reads, which I estimated as 20 ms but which is 30 or more here, and hedges double the reads.

## The tail of dormant reads

I had blamed the rounds and the batches, and was wrong about both. Timers on each stage showed that a holder read a call's pages one after another, and that
each blocking read costs a virtual machine a notification, an interrupt and a wake-up. A C program on a busy machine, with random 4 KiB direct reads:

| Pages per call | `pread`: us per call, CPU us per page | `io_submit` |
|--:|--:|--:|
| 1 | 119, 53 | 231, 65 |
| 6 | 769, 54 | 240, 15 |
| 32 | 2,954, 46 | 456, 5 |

Netty's io_uring transport has no file reads, and container runtimes often forbid io_uring, so the code makes the three system calls of Linux's older interface itself.

The variants below were switched every 6 s in one run: 2M events/s, 120M rows, 16 scorers at 3,900 requests/s, and 2 x 4 holders. Each row is one period, so
differences of 3 ms at p99 are noise. From the third row on, a holder may have eight open calls instead of two.

| Variant | Scoring p50 / p99, ms | Disk time of a call | Busy cores: scorer, holder |
|---|--:|--:|--:|
| One page at a time | 16 / 44 | 0.9 / 12 | 2.3, 2.0 |
| **A call's pages together** | 12 / 27 | 0.4 / 3.4 | 2.2, 1.8 |
| **Eight open calls** | 11 / 23 | 0.4 / 3.6 | 2.3, 1.7 |
| Rounds of 1 ms instead of 2.5 | 11 / 23 | | 2.3, 2.0 |
| Rounds of 5 ms | 13 / 25 | | 2.1, 1.5 |
| Scores computed on the loop that fetched the keys | 12 / 25 | | 2.2, 1.7 |
| A hedge after 30 ms instead of 10 | 12 / 31 | | 2.2, 1.7 |
| A client's batch window of 0.25 or 1 ms | 11 / 25, 11 / 23 | | 2.3, 2.1 on a scorer |
| A tick of 30 ms instead of 15 | 11 / 27 | | 2.1, 1.7 |

When a holder was then stopped, its scorers all turned to the same copy, which stalled once: 149 ms at p99, with refusals. Scorers now order the other
copies differently, and only a second refusal of a key lowers their limit. Holders also stopped relaying to scorers, which would have been 48 streams on each. The gains of those three
were not measured separately. The [run with a billion rows](../docs/performance.md#a-billion-rows) then had 5 ms in the scorer instead of 12. It also had four holders per copy instead of six, and a tick of 20 ms.

| Cores in that run | Requests or calls | Disk | Steps | Network tunnel |
|---|--:|--:|--:|--:|
| A scorer | 0.71 | | 0.43 | 1.35 |
| A holder | 0.30 | 0.53 | 0.17 | 1.25 |

What remains of the median is two round trips of about 3 ms, the wait for a round, and the slowest of a batch's calls. A call costs a holder about 100 us whatever its size, so 5 us per key
needs rounds four times as long, which the latency target forbids.

With 5% uniform IDs, a fixed limit of 256 open keys per scorer gave the admitted requests a p99 of 44 ms instead of 63, and admitted a quarter fewer. I did not keep it, because normal traffic would reach it in a stall of 30 ms.
The holders' queue was halved instead.

A full replica with a late disk used to read the whole shard from a peer. That raised its version floor, after which I suspect that later requests needed the peer too. It now fetches only the late keys, at its own version.
Ten such replicas had a p99 of 122, 255 and 19 ms in three runs of 30 s, with 2,133 refusals. With both changes, on other machines, 120 s had 21 ms and no refusal. One replica fetched only 99 keys from its
peers in that time, so the cheaper reads probably gave most of the gain.

## Full replicas or scorers

60M rows, about 85% of them dormant, 333,000 events/s and 48,000 requests/s of `--popularity active-set`:

| Layout | Runs | Scoring p50, ms | Scoring p99, ms | Cores of the replicas' processes |
|---|---|--:|--:|--:|
| 10 full replicas with disks | One of 120 s | 6.2 | 21 | 16 |
| 10 scorers and 4 holders, which read one page at a time | Three of 30 s | 15, 14, 16 | 32, 29, 34 | 16 |

Neither refused a request. Full replicas need fewer machines and halve the median, so use them while the model fits on one disk.
