# The speed of a large restore

A restore of 206M rows into the peak cluster was unfinished after 325 s, although one machine with two replicas had restored 50M rows in 51 s.

## Profile

I expected the cost in the owner's search for absent rows, or in protobuf. The table has the CPU seconds of three local restores of 15M rows over
the same rows, with the command on four cores, and the shares of one JFR recording. They include the JIT compilers and idle work.

| Process | CPU s per 1M rows | Largest shares of its Java samples | Bytes per row, counted | Floor at 206M rows: CPU, network |
|---|--:|---|---|--:|
| Command | 1.4 to 1.5; main thread 0.47 | Parsing 24%, starting calls 22% | Reads 51 up to three times, sends 51 | 97 s, 53 s |
| Ingest | 1.5 to 2.1 | Parsing 10%, fingerprints 8% | Sends 242: to the leader, three storage nodes and the worker | 21 s, 62 s |
| Trainers | 3.1 to 4.1; data threads 1.5 | Applying 16%, splitting 7%, repeated keys 7%, absent rows 7% | Send 647: 51 to the owner, 63 to three storage nodes and the standby, 43 to eight relays | 21 s, 44 s |
| Storage | 2.6 to 2.9 | | Receives 342, without checkpoints | 19 s, 25 s |
| One replica | 0.34 to 0.44 | Applying 57% | Receives 43, and sends 37 on average | 18 s, 44 s |

The floors are for the peak cluster's machines at 200 MB/s each, so the roofline is 60 to 100 s. No method explains 325 s, and I changed no server code.

## Cause

The command sent rounds of 16 operations. After each, it made two calls to every replica, one after another, and waited for all acknowledgements.
The snapshot has 15,360 operations of 13,400 rows, so 60 replicas meant 115,000 serial calls: 115 to 230 s at 1 to 2 ms each. Nothing was read or
sent meanwhile. Two replicas hide this. Before the first round, one thread also read all 10.5 GB twice, to verify them and to count each shard's rows.

## Changes

To emulate that cluster, a temporary patch of `GrpcConnection` listed each of two replicas 30 times, and delayed each read by 1 ms and each
acknowledgement by 40 ms. The versions alternated. About 9 s of each run on the idle machine are outside the pass that writes the rows.

| Version, cumulative | 15M rows at a load average of 100, s | 13.7M rows into an empty cluster on 32 idle cores, s |
|---|---|---|
| `8c08f99` | 56.2, 56.1, 52.6 | 41.6, 36.4, 30.2 |
| Concurrent calls to the replicas | 43.7, 36.2, 31.7 | |
| A sliding window of 24 operations, with two visibility checks pending | 36.7, 30.5, 26.2 | |
| Verifying and counting on eight threads | 31.8, 38.3, 32.7 | 19.0, 16.6, 16.0 |

The last change shows no gain at this size, where verifying takes under a second and nothing needs counting. I kept it for the two passes over 10.5 GB, at an
estimated gain of 20 to 40 s. The writing pass took 7 to 9 s on the idle machine, which extrapolates to 105 to 150 s for 206M rows.
Without the patch and under a light load, 10M rows took 15.9, 14.5 and 15.2 s before, and 14.2, 12.5 and 13.7 s after.

## Cost

An event can now wait behind 96 operations instead of 32. That matters only where trainers or replicas are slower than ingest. On the overloaded machine, without the patch:

| During a restore of 15M rows | Before | After |
|---|---|---|
| Scoring p99, ms | 11, 14, 10, 11 | 13, 10, 13, 8 |
| Freshness p99, ms | 261, 347, 415, 470 | 1,094, 473, 616, 682 |
| Duration, s | 25, 31, 34, and 42 with a full disk | 44, 27, 26, 24, and one run that I stopped after about 45 |

The window permits 90 operations/s, or 170 s for 206M rows, while an acknowledgement takes under 270 ms and visibility under 530 ms. I did not try a larger one:
the client hedges a call after 300 ms, so a longer queue would send operations twice.

On the cluster, with 209M rows, a snapshot took 77 s and its restore 125 s. The estimate for the restore was 130 to 190 s.

## Rows directly to the owners

The next target was 10M rows/s on 32 cores. Through two logs a row is 114 bytes, which three storage nodes each write twice, to the journal and the entry log: 6.8 GB/s at that rate.

| Option | Verdict |
|---|---|
| Write the segments as checkpoints of a new cluster | The same bytes as one log. It needs the cluster's secret, makes every copy reload, and must filter deletions and capacity a second way. Other layouts would keep the slow path. |
| **Send each operation to its shard's owner, with a sequence number** | Chosen. One path for every layout, with the existing encoder. It removes ingest, the worker's split and the event log: 684 to 378 bytes of writes per row. |

Three changes came with it, whose gains are counted and not timed separately.

- No checkpoint starts for the log's size during a restore. It would have written most rows a second time.
- An event count and an idle time take the bytes that their step needs, instead of 16: about 320 bytes of writes per row.
- The encoder no longer boxes every row, or sorts the rows by idle time unless some do not fit.

That still needs 3.2 GB/s for 10M rows/s. The one disk that all storage nodes of a local cluster share wrote 0.7 GB/s, which bounds it near 2.2M rows/s once the page cache
is full. **The target is missed on such a machine**; a real cluster has a disk per storage node. Packing the weights' bits would save perhaps another quarter.

In a profile of 16M rows, the owner's encoder took 4% of a trainer's CPU, applying steps 16%, and the JIT compilers 30%. A third of a replica's applying is the
repeated growth of each segment's index. About 4 s of any restore are waits for the verdict's cache.

One run each of `scripts/benchmarks/snapshot.sh 16000000 50000`, on 32 cores at a load average of 70 to 145 from other work. The builds also differ in other changes.

| Build | Restore, s | Its CPU s: command, ingest, trainers, storage, replicas | Snapshot, s | Its command's CPU s | Freshness p99 meanwhile, ms |
|---|--:|---|--:|--:|--:|
| `8fd30dea` | 27.6 | 24, 85, 136, 49, 75 | 14.7 | 17 | 156 |
| Direct rows, and snapshots at a cut | 24.8 | 26, 9, 116, 24, 64 | 26.6 | 58 | 197 |

The restore takes a third less CPU, and the wall times say little. The snapshot's command now also rebuilds the tables and applies the steps, which made it slower at this size.
