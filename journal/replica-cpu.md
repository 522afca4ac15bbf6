# A replica's CPU time at the peak

## Problem

At the peak, a replica of four cores had 2.5 to 2.7 busy ones, so two zones could hardly carry the load of three. The aim was 2.0. With twice the events and the same requests,
its scoring threads took 1.33 cores instead of 0.70. This is `perf` on one of 60 replicas at the peak, with 200M rows and build `3d71592c`:

| Part | Cores |
|---|--:|
| Applying: waiting for the page table and the rows | 0.32 |
| Applying: arithmetic 0.10, demotions 0.09, the undo log 0.05, parsing 0.03 | 0.27 |
| Scoring: finding and loading rows | 0.31 |
| Scoring: scanning the undo log | 0.06 |
| Scoring: the model 0.12, repeated IDs 0.04 | 0.16 |
| The rest of the process, with its system calls | 0.5 |
| Outside the process, mostly the tunnel of these VMs, on the median replica | 0.83 |

The replica's sockets had about 7,000 TCP segments a second. The figures are rough, because they come from totals that include the preload.

| Kind | Segments/s, in and out |
|---|--:|
| Steps, of about 27 kB | 2,900 |
| Their TCP acknowledgements | 1,300 |
| Credit | 150 |
| Scoring: 490 calls, with hedges of 5.5% of the requests, and their acknowledgements | 1,700 |
| Probes, heartbeats, barriers and heads | 700 |
| The load generator's freshness probes | 260 |

## Result

**A read no longer becomes slower with the size of the steps. The plain peak gains an estimated 0.1 to 0.2 cores, so the aim of 2.0 is missed.**

Variants alternated under separate class loaders of one JVM, on six cores of a Zen 5 VM at a load of 80 to 150. Ratios are medians of 8 to 21 rounds.
The order in which the variants allocated their tables seemed to matter by up to 20%, in favor of the first one.

### A binary search in the undo log

A read that overlapped with a step scanned all of its entries. The writer has a low priority, so under overload it is descheduled inside steps, which also grow then.
But a step's updates come first and ascend by position, and the reader knows its rows' positions. It now searches for those, and scans only the later entries, which insert, remove or move rows.
If one of these has a key of the read, that row may have moved, and the reader scans the updates too.

These are microseconds per read of 380 cached rows, while two of 15 shards are stopped inside a step:

| Updates per step | Scan | Search, only until the first insertion | **Search, and scan of the rest** |
|---|--:|--:|--:|
| No step | 9.2 | 9.1 | 9.3 |
| 3,000 | 38 | 12 | 13 |
| 3,000, and 6 insertions | 31 | 31 | 13 |
| 40,000 | 274 | 12 | 12 |
| 40,000, and 80 insertions | 273 | 274 | 15 |

`PeakTableBenchmark`, whose writer is rarely descheduled, shows no gain beyond its noise. A step that consists of insertions is still scanned.
The unreleased work had a hash index per reading thread and shard for that case. It was left out, because no budget would count its memory, which is 1 MB each for the largest of these steps.

### Applying a row

`PeakTableBenchmark` had 30M to 60M rows, and a row took 70 to 85 ns before these changes.

| Change | Ratio of the time, by run | Kept |
|---|---|---|
| The page table's loads in their own loop | 0.98 and 0.81, with either order of the variants | Yes |
| An update of 16 weights without loops | 0.94, 0.87, 0.82 | Yes |
| Also tables that decode the scale and the bias | 0.81 instead of 0.82 | No |
| Blocks of 64 or 512 rows instead of 256 | 0.98 instead of 0.94; 0.90 instead of 0.82 | No |
| The undo log's positions by a bulk copy; also a loop per field | 1.13; 1.05 instead of 0.87 | No |

### Allocation

Protobuf's getter of an absent map allocates three objects, and the ranker called it for each candidate of a user with demotions. At 5,000 requests/s, those maps fell from 16 to 1.5 MB/s, of about 70. The CPU time that this saves was not measurable.

### Whole processes, and the viral row

One earlier run with a viral row had a scoring p99 of 64 ms, while its generator was 58 ms late. That did not repeat. The builds alternated on a 32-core VM that ran nothing else:

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 5000000 --seconds 12 --warmup-seconds 22' \
  '--event-rate 1000000 --score-rate 15000 --viral-rate 500000 --popularity shifting'
```

| | Before | After |
|---|---|---|
| Scoring p99, ms | 10, 7.9, 7.0 | 7.9, 6.8, 7.5 |
| Cores of the three replicas | 3.4, 3.2, 3.4 | 3.2, 3.3, 3.3 |

With such small steps, the CPU time differs by less than its noise. One pair of runs on six shared cores, which could not sustain 300,000 events/s, was worse afterwards: 0.57 cores of scoring threads instead of 0.48, with a backlog of 20 s instead of 2.5.
It was not repeated.

## What gained nothing

| Attempt | Result |
|---|---|
| Clearing `TCP_QUICKACK` after each read of a stream (`00324050`) | Acknowledgements per message fell from 1.00 to 0.50 on plain sockets. But a follower sends credit, which makes Linux delay them anyway. With credit, they were 0.55 before and 0.54 after, and the cluster already had 0.44. |
| Writing a step's demotions in groups of 128 | 1.03 times the time with 160 records per step, and 0.94 with 2,500 |
| Five simpler loops instead of three for repeated IDs | 1.03 |

The unreleased work's smaller steps were not taken over: by its own count, a replica receives 18.9 bytes per default event with or without them.

## What stands in the way

- **Cache and TLB misses, 0.6 cores.** On the cluster an applied row waits about 70 ns for memory, where a C loop with prefetch instructions took 52 to 59 on a loaded VM. Only a layout that keeps hot rows together would gain much.
- **The network, 0.8 cores.** Steps make 60% of the segments, and a replica receives and sends 38 MB/s of them. [Each further step](common-tick.md#stepping-whenever-the-previous-append-is-done) cost about 150 us in an earlier run,
  so a tick of 20 ms may save 0.2 cores, for about 8 ms of freshness. That saving is an estimate.
- No other method has more than 0.06 cores.
