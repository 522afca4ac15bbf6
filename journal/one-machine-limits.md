# The limits of one machine

## The problem

One run at 2M events/s and 60,000 requests/s had [collapsed](append-tails.md), with appends of 984 ms. Two of three runs at 60,000 requests/s had a [scoring p99 of 190 ms or more](scoring-cost.md), one with 5,041 errors.
The candidates were the disk, the host's other tenants, garbage collection and the client's batches.

All runs below used a 32-vCPU AMD EPYC VM that ran nothing else, and every audit passed. Latencies are in ms, and pairs are p50 / p99. Steal is the time for which the vCPUs waited for the host, over a whole run of about 100 s.

## Telling the causes apart

Every 2 s, I sampled the CPU states, the disk's counters and the slowest fsync of a 4 KiB probe, beside the threads' CPU time and the GC logs. Each row is one run of `d743f7bf`, the last of `df5077ad`, with 20M rows and 60,000 requests/s.
The runs at 2M events/s had 30 s of warm-up and 16 s of measurement. The others had 12 and 14 s, after 26 s at 1M events/s. Data on tmpfs needs `table.max_disk = 0`, and is not durable.

| Events/s, and data | Steal, s | Accepted | Freshness | Acknowledgement | Scoring | Generator's lateness, p99 | Disk, MB/s | Busy cores |
|---|--:|--:|---|---|---|--:|--:|--:|
| 200,000, disk | 414 | All | 13 / 98 | 8.1 / 52 | 3.9 / 647 | 334 | 140 | 16 |
| 200,000, disk | 2 | All | 13 / 37 | 4.8 / 27 | 2.8 / 6.8 | 1.8 | 180 | 13 |
| 2M, disk | 788 | 1.21M | 17,302 / 19,137 | 4,112 / failed | 264 / failed | 2,343 | 310-700 | 24 |
| 2M, disk | 2 | 1.54M | 11,010 / 13,631 | 1,450 / failed | 4.4 / 221 | 43 | 460-810 | 21 |
| 2M, tmpfs | 261, before the timed part | All | 10,289 / 12,517 | 12 / 77 | 14 / 138 | 57 | | 26 |
| The same, with pre-touched heaps of 4 GB | 3 | All | 8,061 / 10,224 | 16 / 203 | 17 / 130 | 63 | | 27 |
| 2M, tmpfs, 8 partitions | 5 | All | 2,195 / 3,850 | 14 / 155 | 20 / 178 | 118 | | 29 |

- **The disk causes the collapse.** It recurs without steal: the disk writes about 600 MB/s, the probe's fsyncs take up to 84 ms, and the mean append 762 ms. The rate needs 1,100 MB/s. On tmpfs an append takes 2.5 to 4.5 ms.
- **The CPU is the next limit.** On tmpfs, a backlog of 10 to 13 s forms, mostly during the warm-up, and then drains by about 0.3 s per second. Why it forms that early was not determined. Each of the four partitions has one worker thread. With eight the backlog was a third,
  but the trainers' 2 GB heaps were full, with allocation stalls of 92 ms. No other run had such a stall in its timed part. Larger heaps alone changed little.
- **The scoring errors came with steal.** All 8,177 in the first row were `NOT_SENT`, and only the two seconds in which the host withheld eight cores had over 1% of errors: the generator had reached its bound of pending requests. No replica refused one.
  The earlier runs had little steal in total and recorded no error codes, so this does not prove their cause. Their batches of 26 no longer exist.

No code was changed. The remedy for the disk is to [use journal files as entry logs](append-tails.md#not-built), which changes the stored format. The number of partitions is fixed at creation, and one run on tmpfs does not justify a new default.

A wrong guess: the first runs on a new VM usually had the most steal, so I suspected the first touch of its memory. Writing 88 GB of it before the next series did not help; that series had steal in every run.

## Beside earlier releases

These are alternating runs of the [manual's command](../docs/performance.md#one-machine), in their order. The first six are from one VM, and the others from another.

| Build | Steal, s | Cores of ingest nodes, trainers, replicas | Freshness | Acknowledgement p99 | Scoring p99 |
|---|--:|---|---|--:|--:|
| `2193a2d8` | 449 | 2.1, 8.1, 7.7 | 16,515 / failed | 352 | 283 |
| `537dbc7b` | 425 | 1.5, 5.3, 6.5 | 848 / 2,146 | 1,507 | 70 |
| `2193a2d8` | 229 | 2.2, 8.9, 7.4 | 10,486 / 13,369 | 161 | 119 |
| `537dbc7b` | 151 | 1.9, 5.8, 5.7 | 40 / 868 | 334 | 18 |
| `2193a2d8` | 190 | 2.1, 9.4, 7.3 | 7,537 / 9,699 | 196 | 100 |
| `537dbc7b` | 465 | 2.2, 4.9, 7.5 | 2,851 / 4,653 | 2,310 | 594 |
| `d03d3788` (0.2.0) | 21 | 2.3, 5.2, 5.7 | 27 / 95 | 53 | 73 |
| `d41e5675` | 1 | 1.5, 5.4, 4.7 | 19 / 41 | 16 | 7.7 |
| `d03d3788` | 2 | 2.0, 4.9, 5.1 | 20 / 171 | 163 | 6.1 |
| `d41e5675` | 29 | 2.1, 6.6, 6.3 | 49 / 344 | 155 | 17 |
| `d03d3788` | 5 | 2.3, 5.3, 5.5 | 18 / 53 | 23 | 7.7 |
| `d41e5675` | 1 | 1.5, 5.5, 4.8 | 13 / 37 | 14 | 6.5 |

By the medians, trainers take 1.06 times the cores of 0.2.0, ingest nodes 0.65 and replicas 0.87. The batching raised the medians of acknowledgements from 5.6 to 7.4, and of scoring from 2.0 to 3.1.

On the contended host, acknowledgements were slower than those of `2193a2d8` in all three runs. That release trained fewer events than it accepted, and so wrote 300 to 350 MB/s against 380 to 540. This may be the cause, but was not tested.

Before the work on [trainers](trainer-cpu.md), [scoring](scoring-cost.md) and [appends](append-tails.md), three such pairs gave freshness p99 of 116 (60-222) against 45 (41-47) for 0.2.0, 6.4 cores of trainers against 5.1, and 6.2 of replicas against 5.4.

## Against the revised release 0.2.0 on a quieter host

The standard command ran on 2193a2d8 and 694cf1e3 alternately. Every audit passed. Latencies are in ms.

| Build | CPU withheld, s | Cores: ingest, trainers, replicas | Freshness p50 / p99 | Acknowledgement p99 | Scoring p99 | Mean append |
|---|--:|---|---|--:|--:|--:|
| 2193a2d8 | 27 | 2.3, 10.1, 7.0 | 4,555 / 7,078 | 315 | 594, with 1,519 errors | 6.7 |
| 694cf1e3 | 7 | 1.6, 5.4, 5.2 | 33 / 219 | 110 | 10 | 18 |
| 2193a2d8 | 9 | 1.9, 12.3, 6.1 | 342 / 1,491 | 207 | 24 | 31 |
| 694cf1e3 | 2 | 1.5, 5.5, 5.0 | 20 / 105 | 63 | 7.2 | 11 |
| 2193a2d8 | 3 | 2.0, 12.2, 5.9 | 261 / 877 | 140 | 19 | 19 |
| 694cf1e3 | 2 | 1.4, 5.1, 4.6 | 37 / 98 | 70 | 7.1 | 19 |

Here acknowledgements were faster than before in every pair. The tails still miss their targets with almost no steal, and both builds had slow appends, so the disk's write volume is the next thing to reduce.

## After the change to a single write

The standard command ran on 5f1c16d4 and 38118779 alternately, in this order. The later build [writes each entry once](single-write.md), among other changes. Every audit passed. Latencies are in ms.

| Build | Steal, s | Cores: ingest, trainers, replicas, storage | Freshness p50 / p99 | Acknowledgement p50 / p99 | Scoring p50 / p99 | Mean append |
|---|--:|---|---|---|---|--:|
| 5f1c16d4 | 193 | 1.8, 6.0, 5.8, 3.1 | 47 / 159 | 13 / 60 | 4.5 / 25 | 10 |
| 38118779 | 306 | 1.8, 6.6, 5.7, 1.9 | 47 / 688 | 11 / 360 | 4.7 / 24 | 16 |
| 5f1c16d4 | 75 | 1.7, 6.0, 5.5, 2.2 | 20 / 93 | 8.3 / 52 | 3.5 / 11 | 5.8 |
| 38118779 | 4 | 1.5, 6.1, 4.9, 1.7 | 22 / 53 | 9.2 / 18 | 3.1 / 6.7 | 5.5 |
| 5f1c16d4 | 6 | 1.5, 5.4, 4.9, 1.9 | 14 / 126 | 7.6 / 73 | 3.1 / 7.1 | 6.3 |
| 38118779 | 3 | 1.5, 6.0, 5.0, 1.8 | 15 / 362 | 7.9 / 221 | 3.2 / 7.3 | 11 |

**The later build had worse tails in two of the three pairs**, one of them with almost no steal. The median p99 rose from 126 to 362 for freshness, and from 60 to 221 for acknowledgements.
So halving the write volume did not remove the slow appends, and their cause was [found later](disk-episodes.md). The later build also had the best run, and three pairs neither show nor exclude a regression.

Trainers used more CPU in every pair: 6.0 and 6.1 cores against 5.4 in the runs with little steal. That was not profiled. Storage nodes used less in every pair, and scoring was equal at equal steal.

## Release 0.3.0 beside its predecessors

Four builds ran the standard command on one VM, in three rounds of different orders, after one untimed run. The release candidate is 54d47b1a. Every audit passed. Latencies are in ms.

| Build | Steal, s | Cores: ingest, trainers, replicas | Freshness p50 / p99 | Acknowledgement p50 / p99 | Scoring p50 / p99 | Mean append |
|---|--:|---|---|---|---|--:|
| 54d47b1a | 109 | 1.7, 6.4, 5.3 | 21 / 96 | 7.7 / 19 | 3.5 / 9.5 | 3.8 |
| 54d47b1a | 1 | 1.4, 5.7, 4.6 | 20 / 45 | 7.9 / 16 | 2.9 / 6.9 | 4.3 |
| 54d47b1a | 202 | 1.5, 6.0, 4.8 | 17 / 214 | 6.5 / 45 | 3.1 / 28 | 3.3 |
| 5f1c16d4 | 93 | 1.9, 5.6, 6.6 | 133 / 1,614 | 26 / 999 | 4.8 / 107 | 123 |
| 5f1c16d4 | 4 | 1.5, 5.7, 5.0 | 20 / 66 | 7.4 / 37 | 3.1 / 7.0 | 4.7 |
| 5f1c16d4 | 109 | 1.6, 5.8, 5.3 | 19 / 187 | 7.8 / 79 | 3.4 / 29 | 6.9 |
| 2193a2d8 | 39 | 1.8, 12.1, 6.0 | 428 / 1,384 | 20 / 248 | 3.8 / 23 | 46 |
| 2193a2d8 | 35 | 2.2, 10.5, 6.6 | 3,211 / 5,800 | 8.4 / 34 | 5.3 / 34 | 4.9 |
| 2193a2d8 | 12 | 2.0, 11.9, 6.1 | 395 / 1,458 | 12 / 186 | 3.9 / 20 | 24 |
| d03d3788 | 106 | 2.3, 5.4, 6.1 | 36 / 95 | 8.6 / 33 | 3.2 / 18 | 6.5 |
| d03d3788 | 479 | 2.4, 5.3, 7.5 | 5,472 / 7,406 | 1,319 / 2,458 | 264 / failed (74,961 errors) | 37 |
| d03d3788 | 29 | 2.1, 5.1, 5.3 | 24 / 64 | 5.0 / 26 | 2.2 / 10 | 4.7 |

The candidate is far ahead of 2193a2d8. Against the other two, the steal varies too much to rank the tails. Its trainers take 1.13 times the cores of d03d3788 by the medians, and the three roles together 12.3 against 13.8.
**Every run missed the targets of 8 cores and of a freshness p99 of 40.**

One run of 8cc77df8 at 2M events/s and 60,000 requests/s, with 11 s of steal, accepted the events but **fell behind**: freshness was 9,110 / 11,403, acknowledgements 31 / 117 and scoring 9.2 / 102. Trainers took 9.4 cores and replicas 9.8.

### Interfaces, snapshots and rollback

Each figure is one run of 8cc77df8 on a VM that ran nothing else. The cells of `scripts/benchmarks/interfaces.py` are microseconds of wall time / the caller's CPU / the servers' CPU. Kafka was omitted.

| Case | Default, 500,000 events, 195 s of steal | Production, 100,000 events, 84 s of steal |
|---|--:|--:|
| Event, HTTP | 2.7 / 0.8 / 9.1 | 8.9 / 1.7 / 40.1 |
| Event, gRPC | 1.8 / 3.0 / 4.6 | 6.1 / 11.1 / 24.5 |
| Event, Java | 5.1 / 7.5 / 4.9 | 7.1 / 16.4 / 15.5 |
| Event, Python | 2.3 / 1.1 / 1.7 | 11.9 / 4.8 / 13.9 |
| Event, `replay` of CSV | 12.9 / 35.2 / 7.8 | 66.9 / 203 / 27.1 |
| Event, `replay` of Parquet | 11.8 / 33.4 / 7.8 | 79.6 / 294 / 27.6 |
| Event, `replay` of JSON Lines | 11.0 / 30.6 / 5.8 | 81.9 / 227 / 25.8 |
| `replay` of 500 events, in seconds | 4.1 / 7.9 / 1.3 | 3.8 / 7.6 / 1.2 |
| Single event, HTTP | 3,810 / 540 / 5,000 | 5,175 / 640 / 5,920 |
| Single event, Java | 4,065 / 1,340 / 4,640 | 5,139 / 2,900 / 5,700 |
| Single event, Python | 5,023 / 2,240 / 4,660 | 6,730 / 3,220 / 6,240 |
| 200 candidates, HTTP | 972 / 340 / 1,680 | 2,198 / 480 / 3,620 |
| 200 candidates, gRPC | 1,025 / 1,560 / 1,220 | 1,359 / 1,120 / 1,040 |
| 200 candidates, Java | 1,099 / 640 / 820 | 2,280 / 3,500 / 1,160 |
| 200 candidates, Python | 2,640 / 2,260 / 940 | 4,477 / 4,140 / 1,360 |

`scripts/benchmarks/snapshot.sh`, with 50M rows, 200,000 events/s and 491 s of steal, took 27.1 s for the snapshot and 28.4 s for its restore. That is 1.85M and 1.76M rows/s. The load's freshness p99 was 254.

`scripts/benchmarks/rollback.sh` had 50M rows and 500,000 events/s:

| Undone events | Heap | Result |
|--:|---|---|
| 150M | The default, 512 MB | **Refused**, because the state of five minutes earlier was no longer retained. A like VM had 80 GB free, so retention probably yielded to the disk's space. |
| 30M | The default, in two runs | **`OutOfMemoryError`** after 16 and 18 s, once the shards were copied. The status was then critical in the run that read it. The heap's content was not examined. |
| 30M | `TUVALU_JAVA_OPTS=-Xmx4g`, directly after the second failure | 15M rows were rewound in 36 s. The cluster was healthy, and all copies agreed. |

The command now has a quarter of the machine's memory as its heap, instead of 512 MB. That default was not run at this size.

## Figures of release 0.2.0

The manual had these for 0.2.0. Its figures for HTTP, `evaluate` and `replay` are now 5% to 16% lower, from one run on another VM; the versions did not alternate, so a regression is neither shown nor excluded.
The first row had `--rows 20000000 --event-rate 1000000 --score-rate 30000 --warmup-seconds 45 --seconds 15`, and the others `--rows 5000000 --seconds 8`.

| Options | Freshness | Acknowledgement | Scoring |
|---|---|---|---|
| The median of three runs, and the range | 40 / 125 (43-133) | 9.5 / 41 (20-75) | 3.0 / 18 (6.4-29) |
| Its targets for the p99 | 50 | | 10 |
| `--event-rate 500000 --score-rate 15000 --popularity uniform` | 18 / 43 | 4.5 / 22 | 2.4 / 5.7 |
| `--event-rate 500000 --score-rate 15000 --no-failover`, which sends each request alone | 17 / 38 | 3.9 / 21 | 0.9 / 3.4 |
| `--event-rate 1000000 --score-rate 15000 --viral-rate 500000 --popularity shifting` | 15 / 44 | 4.9 / 23 | 2.1 / 6.6 |
| `--event-rate 20000 --score-rate 30000 --batch-size 1 --candidates 10` | 7.8 / 16 | 3.4 / 10 | 3.3 / 7.2 |
| `--event-rate 500000 --score-rate 1500 --candidates 2000` | 18 / 35 | 4.4 / 20 | 2.3 / 5.9 |
| `--rows 1000000 --event-rate 500000 --score-rate 15000` with 256 shards; the median of three runs | 39 / 143 | 5.2 / 27 | 3.7 / 24 |

The first row's tails rise with the CPU that the host withholds, from 0.1 to 3.8 cores in those runs. [An earlier entry](single-machine.md) has each run.

| Work | Result | Target | Command, in `scripts/benchmarks` |
|---|---|---|---|
| Scoring over HTTP/JSON on one I/O thread | 5,600 requests/s, p99 2 | | `http-and-files.sh 500000` |
| Events over HTTP/JSON | 848,000/s | | The same |
| `evaluate` and `replay`, with their start | 94,000 and 92,000 events/s; about 400,000 for 5M events | | The same |
| An empty replica loads a 38 GB shard | 66 s | 120 s | `run.sh CatchUpBenchmark 750000000 1GiB` |
| A standby loads a 40 GB shard of dormant rows, with 99% and 0% of its files | 6.5 s, 100 s | 20 s, 120 s | `run.sh CatchUpBenchmark 10000000 0 600000000 DIRECTORY PERCENT` |
| Longest delay from draining a trainer, and an ingest node | 240, 181 | 200 | `hand-over.sh 500000 10` |
| Scoring p99 while one of six replicas runs half of the time | 4.7; 49 without routing | | `slow-replicas.sh 6 1 0.05 0.05 --rows 200000 --score-rate 1500 --seconds 8` |
| 36M new IDs per hour, for 26 TTLs | Rows, table memory and live heap stay constant | | `expiry.sh 26` |

The catch-up benchmarks run two copies in one JVM over loopback TCP, under 280,000 live updates/s, and exclude the JVM's start. A donor with four cores would need 400 s for
the 40 GB at the default `catch_up.donor_rate`. On five saturated cores, a drain has delayed freshness by 1.7 s.

`tuvalu consume` trains 393,000 JSON events/s from one Kafka partition and 426,000 from 16, against a target of 300,000:
`scripts/maven -Dquick -pl modules/acceptance -am verify -DprocessTests -Dtest=None -Dit.test=ConsumeBenchmark`.

A minute after `tuvalu up`, the 13 idle nodes use 0.9 cores and write 490 kB/s by `/proc/PID/stat` and `io`, against targets of 0.4 and 100. Most of that is
[probes, heartbeat entries and the guard against old disks](idle-cost.md#with-one-failure-detector).

The medians per core follow; [their entry](performance-per-core.md) has the ranges and profiles.

| Work | Tuvalu | Peer | Target | Command, in `scripts/benchmarks` |
|---|---|---|---|---|
| Lookup and update, ns per row | 81, 60 | libcuckoo: 214, 215 | 2.5 times as fast | `peers/libcuckoo.sh` |
| The same with the peak's 200M rows and cold caches | 105, 69 | The memory's limit: 70, 56 | | `run.sh PeakTableBenchmark`, `memory-roofline.c` |
| Bytes per row on a replica and a trainer | 52.3, 71.5 | | 56, 72 | `run.sh PeakTableBenchmark` |
| Trained events per CPU second | 620,000 | Vowpal Wabbit: 154,000 | 1,000,000 | `run.sh TrainingBenchmark 1000000 3000000 2000000`, `peers/vowpal-wabbit.sh` |
| Single requests of 200 candidates per CPU second | 5,000 | Valkey, without scoring: 3,100 | 15,000 | `peers/valkey.sh` |
| Catch-up under writes, rows/s, without the donor's limit | 8.1M | Valkey: 0.82M | 7M | The same |

The first three rows were measured with 32 segments in each page of a replica. A page has one segment, which makes its lookups and updates 16% slower and saves 2 bytes per row, in `run.sh PeakTableBenchmark 30000000 12` on a loaded 32-core VM.

## Other workloads

Each row is one run, and latencies are p50 / p99. In the first two, the generator itself was 12 and 58 late at p99.

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 5000000 --seconds 8' 'OPTIONS'...
```

| Options | Freshness | Acknowledgement | Scoring |
|---|---|---|---|
| `--event-rate 500000 --score-rate 15000 --popularity uniform` | 16 / 37 | 8.8 / 22 | 5.3 / **18** |
| `--event-rate 1000000 --score-rate 15000 --viral-rate 500000 --popularity shifting` | 13 / **42** | 8.0 / 19 | 3.6 / **64** |
| `--event-rate 20000 --score-rate 30000 --batch-size 1 --candidates 10` | 3.8 / 14 | 5.4 / 10 | 3.0 / 6.2 |
| `--event-rate 500000 --score-rate 1500 --candidates 2000` | 13 / 24 | 6.3 / 11 | 1.6 / 4.1 |
