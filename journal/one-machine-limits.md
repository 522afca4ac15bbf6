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
