# The end of memory

## Problem

With 2M rows in use and memory for 1.35M, 200,000 events/s fell 14 to 27 s behind, at most a quarter of 4,000 requests/s were served, and the admitted ones had a p99 of
100 to 426 ms. The [benchmark](../docs/performance.md#beyond-memory) has two trainers and two replicas on one disk.

## Roofline

`fio` gets 150,000 random 4 KiB reads per second from that disk, or 1.7 GB/s of writes. A simulation of the demotions gave 0.17 dormant rows per event, and a request has about 30.
The load therefore needs 34,000 + 120,000 reads per second, which is all of the disk, before any write.

The writes took much of it. A demotion of 330 rows rewrote a file of 18,700, so each of the four nodes read and wrote a row 57 times: 270 MB/s in all, on up to 64 threads with 1 MiB each.
Meeting the load thus needed fewer reads too, and not only cheaper writes.

## Changes

The counts come from runs at a quarter of the size on a busy machine, where times mean nothing. Only the sum of the changes was timed.

| Change | Its own gain |
|---|---|
| Two levels: a demotion rewrites only the recent one | A trainer wrote 226 MB for 340,000 promotions, instead of 2,600 MB for 410,000: a tenth per row. |
| A cache by row, in the unused part of `table.max_memory` | A replica read 85,000 pages for 690,000 dormant lookups. The old cache was keyed by file, so each rewrite emptied a segment's entries. |
| Idle time divided by the square root of the event count, up to 256 events | 0.150 misses per event instead of 0.172 in the simulation, and 0.183 instead of 0.190 with shifting popularity |
| Demotions of a sixteenth while the files are small | 0.138 misses per event instead of 0.172 in the simulation. A full memory first gives up 3% of its rows instead of 12.5%. The benchmark's files are too large for it. |
| A queue limit that follows the measured latency | The simulated disks of `DiskOverloadTest` keep 50 ms at twice their rate. The old 512 reads are 170 ms at 3,000 per second. |
| Pulls wait instead of being refused | Not measured. A refused pull went to the standby, and the owner then read its rows again. |
| At most two large reads and two writes per node at a time | Not measured |
| A checkpoint keeps the attachment of unchanged bases | Not measured. Any demotion used to rewrite it. |

| Run | Requests/s of 4,000 | Admitted p99, ms | Freshness p50, ms | Written, GB | Pages read, millions | Wait for the host's CPUs, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 587 | 147 | 21,600 | 13.9 | 2.7 | 28 |
| After | 4,000 | 6 | 10 | 3.0 | 1.0 | 3 |
| Before | 752 | 114 | 18,400 | 14.5 | 2.7 | 4 |
| After | 4,000 | 10 | 18 | 3.2 | 1.6 | 8 |
| Before | 1,003 | 102 | 13,700 | 14.3 | 2.8 | 2 |
| After | 1,209 | 762 | Timed out | 3.1 | 1.3 | 880 |

The host withheld CPU in the last run. The queue limit sees only the disk's part of a request's time, so it cannot keep the bound then.

Much of the gain is the cache's. A replica's rows are a third smaller than a trainer's, so with equal limits its spare memory holds most of the dormant rows in use.

## Options that I rejected

- **Exact keys of the recent level in memory** would let every copy find a removed row's level by itself, and avoid a second page read for 1% of the keys. It costs up to 1.1 more bytes per dormant row.
  Instead the step names the level, which the owner derives from the version at which it saw the row there.
- **Three levels** would write a row about 10 times instead of 15 by my estimate, but rows in use would then also deplete the middle one.
- **Merging whenever the base has too many removals** would move the rows in use into the base, whose promotions would cause the next merge. Each level is rewritten alone instead.
- **Dividing by the event count itself** gave 0.142 misses per event, but nothing more with shifting popularity, and it keeps a formerly popular row up to 256 times as long.
- **Reading the recent level first** cost cold keys 0.7% more pages.
- **A least queue limit of 64** refused 3 of 120 requests at 60% load on disks with 1,500 reads per second.

## What remains

With `--uniform-share 0.05` no cache helps: an event reads 0.35 pages and a request 22. Beside the events, the disk's rate allows 3,600 requests/s. Two runs served 1,286 and 1,413, with an
admitted p99 of 41 and 37 ms, and training fell more than 5 s behind. That **misses** the roofline by a factor of 2.6. The same device also took at least 100 MB/s of rewrites, their reads and the logs' syncs, whose shares I did not separate.

- An owner's step waited 200 to 360 ms there, probably for a few reads behind the workers' pulls. The cache keeps no absent key, so a false positive of a filter is read twice.
- Nodes that share a disk do not give training priority over scoring.
- [The first demotion](first-demotion.md) has later measurements.
