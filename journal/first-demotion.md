# The first demotion

## Problem

At full size, [freshness exceeded 5 s for 40 s](memory-account.md#on-many-machines) from the first demotion. The samples of that run show that the delay ended when the files' growth
fell from 12 to 2 MB/s. A shard that had just filled its memory demoted eight rows for each new one, until 3% of its rows were on disk.

## Measurements

`scripts/benchmarks/first-demotion.sh` ran on a 32-core VM: 51M rows in segments of 12,000, 1M events/s, 25,000 new IDs/s, and 4,000 requests/s to one replica on two cores. The logs were in memory.
Each row is one run, in the order of their execution. The latencies are the worst second's p99, in ms, of the 24 s around the first demotion.

| Version | Dormant rows after 10 s | Scoring | Freshness | Failed requests | Wait for the host's CPUs, s |
|---|--:|--:|--:|--:|--:|
| Before | 757,000, on a lagging replica | Failed | 18,219 | 37,929 | 1,384 |
| Paced | 368,000 | 795 | 1,753 | 0 | 477 |
| Paced | 350,000 | 104 | 811 | 0 | 48 |
| Paced and warmed up | 333,000 | 42 | 379 | 0 | 2 |
| Paced and warmed up | 351,000 | 27 | 1,303 | 0 | 5 |

The host was busier in the earlier runs, so the table overstates both gains. A run of the old version with a wait of 32 s also saturated the replica and failed 35,456 requests, but its logs shared the disk.
The warm-up's own gain is in the very first second: 14 and 14 ms instead of 420 and 70.

| Suspect | Finding |
|---|---|
| The rate | The main cause. A trainer had 1.8M dormant rows after 10 s, and its steps took 200 ms instead of 10. The replica had almost no idle CPU. |
| Deoptimization | Between 70 and 100 optimized methods were discarded on each node within 4 s. The compilers then took up to 0.7 cores of the replica and 1.3 of a trainer. |
| The owner's selection | Not separated. With pacing, its loops took 3.5 cores instead of 3.2. |
| File writes | 0.05 cores on the replica, and up to 39 MB/s on the device |

## Options

| Option | Verdict |
|---|---|
| Begin at 97% of the memory, and demote one row per new row | Built and dropped. A model that fits would write files, and replicas without a disk would lose their shards earlier. |
| Only a lower rate | By calculation, the segments that wait for their turn reach their peaks together, and are then demoted at up to seven times the rate of new rows. |
| **1.5 rows per new row, in smaller batches** | Chosen. A demotion leaves a segment as far below the shard's mean as its peak is above it. A round then ends before the last segment reaches its peak, at any segment size. |
| **A warm-up of dormant rows on replicas** | Chosen. It replays twelve steps on a table with files in the heap, beside the synthetic requests. That phase took 24 s, against 26 without it. |
| The same on trainers | Not built. Most of their discarded methods are in the owner and in protobuf, which no warm-up runs, and freshness kept its bound. |

A shard above its capacity still demotes eight rows per new row. The count at which it begins, the evictions and the formats are unchanged.

The new order of demotions failed one request of `DiskOverloadTest` at 60% of the disks' rate. The least queue of page reads is therefore 128 instead of 96.

## What remains

- **A disk that also takes the logs.** With all nodes on one disk, the paced version had a freshness of 10 s and failed 7,990 requests, and acknowledgements took up to 13 s. That run had no warm-up, and I did not sample its disk.
- **Full size.** These runs have a quarter of its rows, and one replica.
- **Uniform IDs.** With `--uniform-share 0.05` the shared device was saturated at 85,000 reads per second and 200 MB/s of writes, and the reading threads waited for its queue. Training alone needs about 70,000 reads per second there,
  so it still falls behind. The admitted requests had a p99 of 40 ms with a least queue of 96, and 31 ms with 128, in one run each. With 32 reading threads per trainer instead of 8, the device completed only 63,000 reads, and that p99 was 54 ms.
- **Rewrites at `table.max_disk` have no order.** One that adds to the files waits while any that shrinks them does, and a small one can overtake a large one. Only the limit of the pending rows ends that, so it might delay the erasure of a deleted ID. This is from reading the code; I did not try to reproduce it.
