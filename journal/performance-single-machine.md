# Performance on one machine

Runs before release 0.2.0. [Performance](../docs/performance.md) has the current figures.

Unless stated otherwise, the figures are from an otherwise idle VM with 32 AMD EPYC vCPUs, 128 GB and one virtual disk, on a
shared host. The load generator and all nodes run on it, with default settings. Every `tuvalu bench` run passed its audit.
Latencies are p50 / p99 in ms; "inf" means that more than 1% of the operations failed. Release 0.1.0 ran alternately on the same
VM, with its own load generator. The [journal](single-machine.md) has older runs and what is known about the tails.

## End to end

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 20000000 --event-rate 1000000' \
  '--score-rate 30000 --warmup-seconds 25 --seconds 15' \
  '--score-rate 30000 --no-failover --warmup-seconds 8 --seconds 10' \
  '--score-rate 200 --warmup-seconds 5 --seconds 10'
```

Commit `ea51d10`, three runs at 1M events/s: the medians, and the range of the p99. No operation of 0.2.0 failed.

| Scoring client | Version | Freshness | Acknowledgement | Scoring | Replica vCPUs |
|---|---|---|---|---|---|
| Target for the p99 | | 50 | 25 | 10 | |
| Java client, 30,000 requests/s | 0.2.0 | 30 / 65 (63-97) | 5.7 / 25 (22-37) | 2.6 / 20 (11-50) | 5.8 |
| | 0.1.0 | 62 / 171 (115-336) | 14 / 70 (39-245) | 7.8 / 85 (39-inf) | 7.7 |
| The same rate, each request sent alone | 0.2.0 | 53 / 206 (99-214) | 17 / 185 (81-198) | 1.6 / 32 (18-105) | 7.4 |
| | 0.1.0 | 43 / 121 (90-inf) | 8.0 / 82 (50-449) | 5.2 / 227 (76-inf) | 7.2 |
| Quiet client, 200 requests/s | 0.2.0 | 34 / 169 (157-179) | 14 / 198 (196-328) | 1.0 / 4.4 (3.9-4.7) | 1.4 |
| | 0.1.0 | 22 / 47 (42-50) | 3.8 / 24 (21-29) | 1.0 / 3.4 (3.2-3.9) | 2.0 |

- **The freshness and scoring targets are missed.** The tails grow with the CPU time that the host withholds: on average up to
  0.3 vCPUs in a run of 0.2.0, and 0.3 to 1.4 in a run of 0.1.0, so the table overstates the gain. In a 60 s run of the first case at
  `8afa08a`, the host withheld 2.5 vCPUs and the generator fell behind: freshness was 130 / 2,769, and scoring 1,630 / 6,554.
- **In the last two cases, freshness and acknowledgements are worse than in 0.1.0.** Appends to the event log took 12 to 42 ms
  on average, instead of 4 to 8 ms. The cause is unknown. At this rate the storage nodes write about 420 MB/s to the one disk.

## Other workloads

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 5000000 --seconds 8' \
  '--event-rate 500000 --score-rate 15000 --popularity uniform --warmup-seconds 17' \
  '--event-rate 1000000 --score-rate 15000 --viral-rate 500000 --popularity shifting --warmup-seconds 5' \
  '--event-rate 20000 --score-rate 30000 --batch-size 1 --candidates 10 --warmup-seconds 8' \
  '--event-rate 500000 --score-rate 1500 --candidates 2000 --warmup-seconds 5'
scripts/benchmarks/cases.sh '--replicas 3 --set cluster.shards=256' '--rows 1000000 --seconds 8' \
  '--event-rate 500000 --score-rate 15000 --warmup-seconds 17'
```

Commit `8afa08a`, one run each. Version 0.2.0 achieved every rate without an error.

| Workload | Version | Freshness | Acknowledgement | Scoring | Replica vCPUs |
|---|---|---|---|---|---|
| Uniform popularity | 0.2.0 | 15 / 32 | 4.8 / 19 | 2.3 / 5.9 | 3.8 |
| | 0.1.0 | 20 / 46 | 4.0 / 25 | 1.0 / 5.4 | 5.7 |
| Shifting popularity, 500,000 events/s on one clip | 0.2.0 | 19 / 42 | 4.6 / 22 | 2.0 / 6.7 | 3.4 |
| | 0.1.0 | 26 / 50 | 5.2 / 25 | 1.3 / 14 | 5.0 |
| Single-event batches, 10 candidates | 0.2.0 | 7.4 / 15 | 3.2 / 9.6 | 1.8 / 5.3 | 1.6 |
| | 0.1.0 | 17 / 36 | 4.3 / 25 | 1.3 / 14 | 3.9 |
| 2,000 candidates | 0.2.0 | 12 / 34 | 4.6 / 20 | 2.3 / 5.7 | 3.1 |
| | 0.1.0 | 19 / 41 | 3.5 / 25 | 2.1 / 5.1 | 3.3 |
| 256 shards | 0.2.0 | 48 / 142 | 6.6 / 36 | 4.5 / 51 | 6.0 |
| | 0.1.0 | 81 / 668 | 7.3 / 553 | 6.0 / 1,155 | 7.7 |

The first three workloads use [batched scoring](../docs/client.md#batched-scoring): the replicas need less CPU, and the median request
takes 0.5 to 1.3 ms longer. With 256 shards, the generator started its operations 42 ms late at p99, which counts as latency.

## HTTP and files

`scripts/benchmarks/http-and-files.sh EVENT_COUNT` uses one replica and `frontend.io_threads=1`. The rates of the commands include
their start, which dominates a small file.

| Work | Rate | Runs |
|---|---|---|
| One repeated 200-candidate request over HTTP/JSON, four connections, second round | 5,420 requests/s, p99 2 ms | One at `8afa08a` |
| Events over HTTP/JSON, 400 batches of 5,000 | 791,000 events/s | The same |
| `tuvalu evaluate` and `tuvalu replay`, 500,000 events | 106,000 and 97,000 events/s | The same |
| The same, 5M events | 379,000 and 425,000 events/s | Median of three at `8913874`, before 0.1.0 |

## Overload

```sh
scripts/benchmarks/cases.sh '--replicas 2 --trainers 1 --set cluster.partitions=1 --set ingest.max_backlog=256MiB' \
  '--rows 5000000 --score-rate 10000' '--event-rate 2500000 --warmup-seconds 20 --seconds 20'
```

Three runs at commit `8913874`. One worker limits this cluster, so that training is overloaded before the machine is.

| Accepted events/s | Refused attempts | Freshness | Scoring |
|---|---|---|---|
| 450,825 | 305,663 | 11,207 / 11,469 | 0.9 / 7.0 |
| 459,650 | 335,086 | 11,534 / 12,124 | 0.9 / 4.5 |
| 462,050 | 310,549 | 11,010 / 11,534 | 0.9 / 3.9 |

No scoring request failed. About 86,000 batches of each run were not acknowledged on their first call, and count as errors.
The backlog then drained, and the audit found every acknowledged event trained once.

## Catch-up of a large shard

`scripts/benchmarks/run.sh CatchUpBenchmark 750000000 1GiB`, one run before release 0.1.0 (`66661e8`): an empty replica loaded one shard of 750M rows (about 38 GB) in
**66 s**, against a target of 120 s. That is 11.3M rows/s, under 280,000 live updates/s. The digests were equal, and the
owner's slowest step took 251 ms.

The two copies run the production shard and transport code over loopback TCP, but in one JVM and without logs, because the
machine's disk cannot hold three copies of such a shard's checkpoints. `catch_up.donor_rate` was 1 GiB/s. At 256 MiB/s, a
single donor would need about 123 s by calculation.

### With dormant rows

```sh
scripts/benchmarks/run.sh CatchUpBenchmark 10000000 0 600000000 EMPTY_DIRECTORY PERCENT
```

A standby loads a shard with 10M rows in memory and 600M [dormant](../docs/deployment.md#dormant-rows) ones, under 280,000 live updates/s of rows in memory.
The files have 39.9 GB, and a dormant row takes 1.39 B of memory. One run each, with equal digests, on a disk that writes 1.6 GB/s.

| Files that the standby has (`PERCENT`) | Current after | Target | The owner's slowest step |
|--:|--:|--:|--:|
| 99% | 6.5 s | 20 s | 335 ms |
| 0% | 100 s | 120 s | 258 ms |

The second run is limited by the default `catch_up.donor_rate`, which is 384 MiB/s from 16 cores on. A single donor with four cores would
need 400 s by calculation. The times exclude the start of a JVM, and the standby has no other work.

## A model that fits in memory

```sh
scripts/benchmarks/run.sh PeakTableBenchmark 20000000 10
scripts/benchmarks/run.sh TrainingBenchmark 1000000 3000000 2000000
scripts/benchmarks/cases.sh '--replicas 3' '--rows 10000000' '--event-rate 500000 --score-rate 15000 --warmup-seconds 20 --seconds 12'
```

Three runs, alternating with release 0.2.0, which has no dormant rows. The first two commands ran side by side on separate cores.
The cluster wrote no file of dormant rows, and no operation failed.

| Each run | Now | 0.2.0 |
|---|---|---|
| Lookup, CPU ns | 81, 95, 96 | 83, 60, 72 |
| Update on a replica, CPU ns | 65, 75, 74 | 65, 48, 59 |
| Update on the owner, CPU ns | 76, 81, 65 | 83, 56, 79 |
| Encoding an update, CPU ns | 190, 199, 217 | 205, 189, 197 |
| Thousands of trained events per CPU second, last round | 674, 662, 698 | 625, 716, 718 |
| Replica vCPUs | 3.5, 3.9, 3.6 | 3.4, 3.7, 3.5 |
| Trainer vCPUs | 3.8, 4.2, 3.9 | 3.7, 4.0, 3.7 |
| Scoring p99 | 5.1, 12, 5.0 | 7.0, 10, 5.5 |
| Freshness p99 | 30, 45, 30 | 39, 47, 29 |
| Acknowledgement p99 | 18, 28, 20 | 22, 26, 21 |

By the medians, the latencies are no worse, replicas take 3% more CPU, and trainers 5% more. The medians of the first two rows are 26 to 32%
higher, but the ranges overlap and the code per row is the same. On another VM, one run of 0.2.0 took 96 and 77 ns.

## Planned hand-overs

`scripts/benchmarks/hand-over.sh 500000 10` drains and restarts a trainer and an ingest node at 500,000 events/s and 1M rows.
Commit `8afa08a`, one run; no request failed. Each figure is the maximum of its phase, in ms.

| Phase | Freshness | In 0.1.0 | Acknowledgement | In 0.1.0 |
|---|--:|--:|--:|--:|
| Trainer drained | 240 | 360 | 28 | 41 |
| Trainer restarted | 41 | 50 | 25 | 30 |
| Ingest node drained | 181 | 334 | 134 | 330 |
| Ingest node restarted | 42 | 65 | 196 | 189 |

The median freshness was 12 ms, so the trainer's drain added about 230 ms, which **misses** the target of 200 ms. At commit
`3520b60`, with the same nodes on five cores at 50,000 events/s, freshness reached 1.7 s in one run, which **misses** the bound of 1 s.

## Membership changes with partitioned serving

```sh
MEASURED_SECONDS=160 scripts/benchmarks/membership.sh --rows 500000 --event-rate 10000 --score-rate 400 --freshness-rate 10 --auc-rate 10
```

One run before release 0.1.0 (`66661e8`), on six cores of a busy machine, with four replicas in two serving groups and a step interval of 50 ms. No call failed.
Scoring took 2.4 / 13 ms over the run, and at most 74 ms. Each figure is the worst second of its phase, in ms.

| Phase | Scoring p99 | Slowest freshness | Slowest acknowledgement |
|---|--:|--:|--:|
| Steady load, then a replica paused for 6 s | 56 | 569 | 64 |
| Replica killed | 27 | 154 | 41 |
| Replica restarted | 18 | 90 | 41 |
| Replica drained, and joining again | 13 | 98 | 61 |
| Trainer drained, and joining again | 13 | 162 | 20 |
| Ingest node drained, and joining again | 11 | 72 | 141 |
| Storage node drained | 26 | 120 | 50 |

`python3 -m checker run --topology partitioned rolling-restart` restarted all 15 nodes in 262 s on the same cores. None of the
9,697 acknowledged batches was lost or repeated, and the slowest acknowledgement took 474 ms.

## Expiry

`scripts/benchmarks/expiry.sh 26`, one run at commit `4cab441` on five busy cores: 36M new IDs per hour for 26 TTLs of 30 s, with heaps
of 1 GB. The audit passed, with equal digests.

| Per node | 60 s | 240 s | 420 s | 600 s | 780 s |
|---|---|---|---|---|---|
| Rows, in thousands | 394 | 392-393 | 391-392 | 392-393 | 391-392 |
| Table memory of a trainer and a replica, MiB | 132, 92 | 132, 92 | 132, 92 | 132, 92 | 132, 92 |
| Disk of a storage node, MiB | 232-281 | 269-333 | 272-337 | 287-316 | 284-348 |
| Resident memory of a trainer, MiB | 1,294-1,317 | 1,447-1,452 | 1,459-1,471 | 1,477-1,485 | 1,466-1,476 |
| Of a replica | 1,158-1,258 | 1,276-1,277 | 1,295-1,297 | 1,302-1,314 | 1,304-1,317 |
| Of an ingest node | 387 | 507-530 | 582-595 | 602-612 | 603-613 |
| Of a storage node | 309-311 | 321-353 | 333-391 | 355-410 | 389-421 |
| Live heap of one ingest node, MB | | 57.7 | 57.5 | 57.7 | 57.7 |
| Of one storage node | | 18.5 | 18.5 | 18.5 | 18.6 |

The live heap is the total of `jcmd PID GC.class_histogram`, taken within a minute of each time. Resident memory rises as a process
first touches memory that it has already committed. By `jcmd PID VM.native_memory`, that amount did not grow after 240 s: it
was 1,170 MiB at most on an ingest node, and 437 MiB on a storage node. Nothing in these two roles depends on the number of IDs:

| Memory | Bound |
|---|---|
| Ingest: recent entries | 16 MiB per partition that the node leads |
| Ingest: fingerprints | Up to 27 B per batch of the cluster, on every ingest node. They grow for the first `ingest.retry_horizon` (1 h), up to `ingest.max_fingerprints`. |
| Ingest: unacknowledged batches | `ingest.max_pending` |
| Storage: caches | `storage.write_cache`, 32 MiB of read caches, and RocksDB's write buffers |
| Storage: deleted ledgers | BookKeeper keeps about 90 B per deleted ledger for 7 days. This run's 1.5 ledgers per second extrapolate to 80 MB. |

## Idle cluster

A minute after `tuvalu up`, the 13 idle nodes together use 1.7 to 1.9 cores and write 480 to 660 kB/s. This misses the goal of 0.4 cores
and 100 kB/s. The figures are from `/proc/PID/task/*/schedstat` and `/proc/PID/io`, over three periods of 10 s, on a busy 32-core
machine. [The journal](idle-cost.md) has the profile.
