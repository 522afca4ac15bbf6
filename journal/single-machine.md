# Tail latency at 1M events/s on one machine

## Problem

With 20M rows, 3 replicas, 1M events/s and 30,000 requests/s on 32 vCPUs, freshness p99 should be 100 ms and scoring p99
10 ms. The first run gave 270 and 164 ms. **The target is still missed.**

## Where the time goes

Per-thread counters from `/proc`, over 8 s of that load:

| Processes | Busy vCPUs | Threads that are runnable but waiting, on average |
|---|---|---|
| Replicas | 9.8, of which 7.8 score | 11.7 |
| Trainers | 6.3 | 9.6 |
| Load generator | 4.1 | 14.9 |
| Storage nodes | 3.4 | 2.7 |
| Ingest nodes | 2.0 | 2.1 |
| Coordinators | 0.5 | 0.4 |

About 40 threads wait for a CPU, at 210,000 context switches per second. Six vCPUs are idle nevertheless, which was not
explained. A request costs about 250 µs; in a profile, 46% of that was reading rows, 17% the model, and about 30% gRPC and the kernel.

## What was tried

One run each, of 11 to 15 s, on three VMs. Default settings gave a scoring p99 from 164 ms to more than 1% refusals, so only
large differences mean anything. The figures are p99 in ms.

| Change | Freshness | Acknowledgement | Scoring | Conclusion |
|---|---|---|---|---|
| `ActiveProcessorCount=4` | 163 | 64 | 98 | Fewer threads do not reduce the CPU time or the context switches much. |
| `ActiveProcessorCount=2`, pre-touched heaps | inf | 20 | inf | The scoring threads saturate. Acknowledgements improve, so their tail is CPU contention. |
| ZGC, pre-touched 3 GB heaps | 112 | 28 | 54 | The best run. |
| G1, `MaxGCPauseMillis=5`, pre-touched 3 GB heaps | 153 | 30 | 93 | No better than ZGC. |
| The same two, with `ActiveProcessorCount=4`: ZGC, then G1 | inf, 145 | 97, 49 | 283, 111 | The host withheld a vCPU in the ZGC run. |
| Generational Shenandoah, likewise | 418 | 82 | 297 | One more vCPU in the replicas. |
| No `setsid`, so that the kernel does not schedule each node as a group | inf | 38 | inf | Only moves the waiting from the generator to the servers. |
| Storage on tmpfs | 218 | 65 | 160 | The disk is not the cause. |
| Pre-touched 2 GB heaps, 24 connections, steps every 25 ms | 130 | 48 | 54 | No better than pre-touching alone. |
| Shorter loops around the lookup's descriptor and page-table misses | | | | 220 to 235 µs of user time per request against 237: noise. Not kept. |

## Choice

ZGC stays. It touches its whole heap before it reuses any, and the first touch of a page is slow on these VMs: with 6 GB
heaps, replicas still took 30,000 to 60,000 page faults per second after the warm-up. The heaps of a local cluster are now
limited to 2 GB; that change was not timed by itself. Pre-touching is left to `TUVALU_JAVA_OPTS`, because it would commit
2 GB for each node of every demo and test.

Table slabs of 64 MiB are now faulted in by other threads. Inserting 50M rows into one shard took 21 s instead of 30 s, in one
run each. Catch-up of those rows took 6.7 s instead of 6.0 s, so no gain was shown there.

## Earlier figures

These runs predate routed and hedged scoring, the cheaper request path and checkpoint pacing. Their timed intervals were 6 to
16 s, and the 500,000 case had only 3 s of warm-up. Latencies are p50 / p99 in ms.

| Offered events/s, requests/s | Achieved events/s | Freshness | Acknowledgement | Scoring | Replica vCPUs |
|---|---|---|---|---|---|
| 1M, 30,000 | 1,000,000 | 51 / 133 | 8.6 / 55 | 5.7 / 75 | 8.0 |
| | 999,467 | 73 / 241 | 15 / 139 | 9.3 / 164 | 8.1 |
| | 999,700 | 49 / 133 | 9.1 / 74 | 5.2 / 66 | 8.4 |
| 500,000, 15,000 | 497,800 | 22 / 144 | 4.8 / 96 | 1.0 / 11 | 5.6 |
| | 497,800 | 21 / 115 | 4.3 / 75 | 1.0 / 8.4 | 5.8 |
| | 500,000 | 19 / 39 | 3.6 / 22 | 0.8 / 4.2 | 5.7 |
| 1.5M, 45,000 | 1,279,313 | 408 / inf | 1,368 / 2,802 | 8.8 / 270 | 10.4 |
| 2M, none | 2,000,000 | 41 / 299 | 5.3 / 26 | | 2.2 |

| Workload | Events/s | Requests/s | Freshness | Acknowledgement | Scoring |
|---|---|---|---|---|---|
| `--viral-rate 500000 --popularity shifting` | 1M | 15,000 | 31 / 169 | 6.6 / 128 | 1.0 / 7.7 |
| `--popularity uniform` | 500,000 | 15,000 | 20 / 37 | 3.7 / 20 | 0.9 / 13 |
| `--batch-size 1 --candidates 1` | 20,000 | 30,000 | 17 / 42 | 5.2 / 31 | 1.4 / 23 |
| `--batch-size 50000 --candidates 5000` | 1M | 600 | 103 / 157 | 36 / 58 | 5.4 / 13 |

| Work | Rate |
|---|---|
| `tuvalu evaluate` | 369,000 events/s |
| `tuvalu replay` | 472,000 events/s |
| Events over HTTP/JSON, in batches of 5,000, with `frontend.io_threads=1` | 1.04M events/s |
| One repeated 200-candidate request over HTTP/JSON, with `frontend.io_threads=1` | 5,600 requests/s, p99 2 ms |

The overload case accepted 579,000 events/s and refused 223,236 attempts in 10 s, with scoring at 0.8 / 5.7 ms.

## Runs at `8913874`

Every run on three VMs, with routed and hedged scoring and timed intervals of 20 s.

### End to end

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 20000000 --seconds 20' \
  '--event-rate 1000000 --score-rate 30000 --warmup-seconds 30' \
  '--event-rate 500000 --score-rate 15000 --warmup-seconds 20'
```

The targets at 1M events/s are a p99 of 100 ms for freshness, 25 ms for acknowledgement and 10 ms for scoring. **No run met all
three.** Of six runs with default settings, three met the freshness target, one the acknowledgement target, and none the scoring
target. At half the load, all three runs met the targets, one of them with scoring at the limit.

These runs alternated on one VM with the tag [`baseline`](baseline.md), which used its own load generator:

| Offered events/s, requests/s | Version | Achieved events/s | Freshness | Acknowledgement | Scoring | Failed requests | Replica vCPUs |
|---|---|---|---|---|---|---|---|
| 1M, 30,000 | `8913874` | 998,700 | 45 / 120 | 8.4 / 72 | 3.0 / 26 | 0 | 7.9 |
| | | 992,425 | 49 / 244 | 10 / 181 | 3.3 / 32 | 0 | 8.2 |
| | | 1,000,000 | 36 / 80 | 7.1 / 30 | 3.3 / 26 | 0 | 8.1 |
| | Baseline | 932,425 | 502 / inf | 131 / 1,933 | 40 / inf | 12,101 | 9.6 |
| | | 997,875 | 283 / inf | 44 / 193 | 35 / inf | 6,495 | 10.5 |
| | | 982,025 | 131 / 418 | 34 / 379 | 9.5 / 117 | 0 | 10.1 |
| 500,000, 15,000 | `8913874` | 499,975 | 21 / 42 | 4.5 / 22 | 1.1 / 10 | 0 | 5.6 |
| | | 500,000 | 19 / 38 | 3.8 / 21 | 0.9 / 3.3 | 0 | 5.6 |
| | | 499,950 | 19 / 40 | 3.5 / 23 | 0.9 / 3.6 | 0 | 5.6 |
| | Baseline | 500,000 | 23 / 47 | 4.6 / 21 | 1.2 / 8.4 | 0 | 7.0 |
| | | 500,000 | 24 / 53 | 4.7 / 24 | 1.2 / 8.1 | 0 | 7.2 |
| | | 500,000 | 22 / 49 | 4.6 / 26 | 0.9 / 5.0 | 0 | 6.8 |

At 1M events/s, every latency is below the baseline's range. At 500,000, freshness is lower and the replicas use 20% less CPU,
but the acknowledgement and scoring tails overlap the baseline's.

#### Tuned settings

On another VM, the 1M case alternated between the defaults and this configuration:

```sh
export TUVALU_{INGEST,TRAINER,REPLICA}_JAVA_OPTS='-Xms2g -Xmx2g -XX:+AlwaysPreTouch'
scripts/benchmarks/cases.sh '--replicas 3 --set frontend.io_threads=4 --set trainer.step_interval=20ms' \
  '--rows 20000000 --seconds 20' '--event-rate 1000000 --score-rate 30000 --warmup-seconds 30'
```

| Settings | Achieved events/s | Freshness | Acknowledgement | Scoring | Failed requests | Replica vCPUs |
|---|---|---|---|---|---|---|
| Default, while the host withheld about one vCPU | 1,000,000 | 71 / 352 | 14 / 233 | 9.9 / 807 | 5,072 | 7.5 |
| Default | 1,000,000 | 32 / 67 | 5.9 / 26 | 2.3 / 19 | 0 | 8.0 |
| | 999,950 | 30 / 59 | 5.3 / 22 | 2.1 / 13 | 0 | 8.0 |
| Tuned | 1,000,000 | 34 / 58 | 4.2 / 22 | 1.3 / 13 | 0 | 7.3 |
| | 998,000 | 39 / 189 | 6.1 / 123 | 1.4 / 10 | 0 | 7.5 |
| | 999,250 | 41 / 228 | 6.7 / 147 | 1.4 / 12 | 0 | 7.2 |

Tuning lowers the scoring latency. It shows no gain in freshness or acknowledgement, whose tails were long in two runs of three.

#### Higher rates

With default settings and 30 s of warm-up, neither of these loads holds:

| Offered events/s, requests/s | Achieved events/s | Freshness | Acknowledgement | Scoring |
|---|---|---|---|---|
| 1.5M, 45,000 | 1,500,000 | 111 / 336 | 21 / 93 | 17 / 532, with 8,579 failed requests |
| 2M, none | 1,404,050 | 330 / 803 | 3,326 / inf | |
| | 2,000,000 | 189 / 1,212 | 12 / 1,589 | |
| The same, while the host withheld about one vCPU | 1,760,475 | 420 / 3,015 | 705 / inf | |

### Other workloads

Two runs each, as cases of the first command with `--warmup-seconds 20`. Every run achieved its rates without an error.

| Workload | Events/s | Requests/s | Freshness | Acknowledgement | Scoring |
|---|---|---|---|---|---|
| `--viral-rate 500000 --popularity shifting` | 1M | 15,000 | 21 / 43 | 3.7 / 21 | 0.9 / 105 |
| | | | 22 / 40 | 3.8 / 19 | 0.9 / 4.1 |
| `--popularity uniform` | 500,000 | 15,000 | 21 / 155 | 4.5 / 257 | 0.8 / 6.0 |
| | | | 18 / 37 | 3.3 / 20 | 0.8 / 2.4 |
| `--batch-size 1 --candidates 1` | 20,000 | 30,000 | 16 / 26 | 3.4 / 17 | 0.9 / 6.0 |
| | | | 16 / 25 | 3.2 / 12 | 0.8 / 5.9 |
| `--batch-size 50000 --candidates 5000` | 1M | 600 | 103 / 179 | 35 / 76 | 4.3 / 13 |
| | | | 99 / 169 | 32 / 47 | 4.4 / 11 |

In the first viral run, the load generator started its operations 99 ms late at p99, and that delay counts as latency.

`scripts/benchmarks/http-and-files.sh 5000000` gives these rates, with the start of each command included:

| Work | Median of three runs | Range |
|---|---|---|
| `tuvalu evaluate` | 379,000 events/s | 377,000-391,000 |
| `tuvalu replay` | 425,000 events/s | 421,000-462,000 |
| Events over HTTP/JSON, 400 batches of 5,000, with `frontend.io_threads=1` | 978,000 events/s | 841,000-985,000 |
| One repeated 200-candidate request over HTTP/JSON, with `frontend.io_threads=1`, second round | 6,030 requests/s, p99 2 ms | 5,540-6,040 |

### Planned hand-overs

`scripts/benchmarks/hand-over.sh 500000 11` drains and restarts a trainer and an ingest node at 500,000 events/s and 1M rows. In three
runs at commit `3520b60` on an otherwise idle 32-core machine, no request failed. The worst freshness of a run was 200 to 281 ms,
and its slowest acknowledgement 153 to 194 ms. With the same nodes on five cores at 50,000 events/s, freshness reached 1.7 s in
one run, which **misses** the target of 1 s.

## Open questions at `8913874`

These runs have much shorter scoring tails. They were not alternated with the
earlier ones, so a difference can also come from the VM or the longer run.

- **Long acknowledgement tails coincide with a slow `log` stage.** At 1M events/s, its mean was 15 to 24 ms in the three
  undisturbed runs with an acknowledgement p99 above 100 ms, and 3.4 to 4.2 ms in the four with 30 ms or less. Two of the slow
  runs were tuned ones with a scoring p99 of 10 and 12 ms, so CPU contention is an unlikely cause. The shared disk is the
  suspect, despite the single tmpfs run above; it was not measured.
- **2M events/s without scoring held once before, and in none of three runs now.** The `log` stage took 0.2 to 2.2 s.
- **The overload case accepts about 20% fewer events.** The cause was not examined.

## Version 0.2.0 beside 0.1.0

The targets are now 50 ms of freshness and 10 ms of scoring at p99. The [figures](performance-single-machine.md) miss both.

**Slow appends after the first minute are unexplained.** In the second and third case on each cluster, the `log` stage took 12 to
42 ms in all six measurements of `ea51d10`, and 4 to 8 ms in those of 0.1.0. The `commit` stage was slower too, 6 to 13 ms against
4 to 7, which points to the storage nodes or the disk. To test that I sampled `/proc/diskstats` and the bookies' compaction threads:
800,000 events/s without scoring for 85 s, on 12 cores of a busy machine, two alternating runs of each version.

| Guess | Result |
|---|---|
| 0.2.0 writes more. | No: about 330 MB/s against 390, at a similar 1,500 to 2,900 flushes/s. |
| Smaller steps leave entry logs below the minor compaction's threshold. | No: compaction wrote under 10 MB/s for the first two minutes. |
| Major compaction | It starts after 120 s and copies 135 MB/s in both versions, which is later than the slow cases. |
| Two appends in flight instead of four lengthen each stall of the disk. | Not tested. It would not explain the `commit` stage. |

Acknowledgements did not become slower with time in those runs. Nor did they in one continuous minute at 1M events/s, but the host
withheld 2.5 vCPUs in that run. So repeated `tuvalu bench` runs on one cluster may be part of the cause.

**Training per core is slower:** 587,000 (520,000-658,000) events per CPU second against 691,000 (690,000-750,000), three rounds in one
process each. The log loss fell from 0.6250 to 0.6119. Side by side on a busy machine, six rounds each gave 529,000
(480,000-610,000) against 676,000 (542,000-711,000). Neither `int4` updates nor turning off the responsive features restored the
speed, in two noisy rounds each. The difference was not profiled.

## Runs beside `b18306a`

The versions alternated on an otherwise idle VM with 32 vCPUs, each with its own load generator. Every audit passed. Latencies are
p50 / p99 in ms, and "inf" means that over 1% of the operations failed. "Withheld" is the mean number of vCPUs that waited for the host.

### 1M events/s and 30,000 requests/s

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 20000000 --event-rate 1000000 --score-rate 30000' \
  '--warmup-seconds 45 --seconds 15' '--no-failover --warmup-seconds 8 --seconds 8'
```

In the second case, the client sends each request alone.

| Version | Withheld | Freshness | Acknowledgement | Scoring | Second case: freshness | Acknowledgement | Scoring |
|---|--:|---|---|---|---|---|---|
| `3e8e2f7` | 3.8 | 52 / 133 | 13 / 41 | 4.5 / 29 | 150 / inf | 40 / 1,671 | 51 / inf (14,433 errors) |
| | 0.4 | 40 / 125 | 9.5 / 75 | 3.0 / 18 | 70 / 295 | 16 / 135 | 6.6 / 217 |
| | 0.1 | 18 / 43 | 4.7 / 20 | 2.0 / 6.4 | 22 / 55 | 5.6 / 27 | 1.7 / 19 |
| `b18306a` | 2.3 | 89 / 285 | 31 / 222 | 29 / 167 | 137 / inf | 110 / 885 | 17 / inf (11,512 errors) |
| | 1.5 | 49 / 145 | 15 / 52 | 9.5 / 85 | 31 / 87 | 7.3 / 44 | 3.6 / 83 |
| | 0.8 | 30 / 66 | 7.7 / 26 | 3.4 / 22 | 40 / 121 | 12 / 79 | 5.5 / 179 |

**The medians, 125 and 18 ms, miss the targets of 50 and 10 ms.** Only the least disturbed run met them. In the first case, both
versions' tails rise with the withheld CPU time, so these runs show no difference between the versions.

### Other workloads

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 5000000 --seconds 8' \
  '--event-rate 500000 --score-rate 15000 --popularity uniform --warmup-seconds 20' \
  '--event-rate 1000000 --score-rate 15000 --viral-rate 500000 --popularity shifting --warmup-seconds 8' \
  '--event-rate 20000 --score-rate 30000 --batch-size 1 --candidates 10 --warmup-seconds 8' \
  '--event-rate 500000 --score-rate 1500 --candidates 2000 --warmup-seconds 5' \
  '--event-rate 500000 --score-rate 15000 --no-failover --warmup-seconds 8'
scripts/benchmarks/http-and-files.sh 500000
```

One run each, on another VM. During the first command, the host withheld 0.14 vCPUs from `ba62654` and 0.06 from `b18306a`.

| Workload | `ba62654`: freshness | Acknowledgement | Scoring | `b18306a`: freshness | Acknowledgement | Scoring |
|---|---|---|---|---|---|---|
| Uniform popularity | 18 / 43 | 4.5 / 22 | 2.4 / 5.7 | 11 / 35 | 5.1 / 21 | 2.2 / 11 |
| Shifting popularity | 15 / 44 | 4.9 / 23 | 2.1 / 6.6 | 20 / 44 | 4.7 / 24 | 2.1 / 13 |
| Single-event batches, 10 candidates | 7.8 / 16 | 3.4 / 10 | 3.3 / 7.2 | 14 / 24 | 3.1 / 18 | 1.8 / 14 |
| 2,000 candidates | 18 / 35 | 4.4 / 20 | 2.3 / 5.9 | 13 / 30 | 4.0 / 16 | 2.2 / 5.7 |
| Each request sent alone, 15,000/s | 17 / 38 | 3.9 / 21 | 0.9 / 3.4 | 13 / 33 | 3.8 / 21 | 0.9 / 3.4 |

With 10 candidates, the median request takes 1.5 ms longer. The client's longer batch window is the probable cause; it was not isolated.

| Work | `ba62654` | `b18306a` |
|---|--:|--:|
| Scoring over HTTP/JSON, second round, requests/s; p99 2 ms in both | 5,641 | 5,115 |
| Events over HTTP/JSON, per second | 848,000 | 791,000 |
| `tuvalu evaluate`, events/s | 94,000 | 99,000 |
| `tuvalu replay`, events/s | 92,000 | 89,000 |

### 256 shards

```sh
scripts/benchmarks/cases.sh '--replicas 3 --set cluster.shards=256' '--rows 1000000 --seconds 8' \
  '--event-rate 500000 --score-rate 15000 --warmup-seconds WARM_UP'
```

| Version | `WARM_UP` | Withheld | Freshness | Acknowledgement | Scoring |
|---|--:|--:|---|---|---|
| `ba62654` | 25 | 1.5 | 131 / 705 | 15 / 90 | 6.4 / 35 |
| `b18306a` | 25 | 0.2 | 42 / 114 | 5.7 / 93 | 4.1 / 197 |
| `ba62654` | 17 | 0.05 | 54 / 187 | 6.0 / 147 | 4.3 / 142 |
| | 17 | 0.01 | 37 / 143 | 5.0 / 27 | 3.6 / 20 |
| | 17 | 0.01 | 39 / 133 | 5.2 / 23 | 3.7 / 24 |
| `b18306a` | 17 | 0.3 | 79 / 1,073 | 12 / 134 | 10 / 1,057 |
| | 17 | 0.02 | 32 / 118 | 4.5 / 20 | 3.3 / 16 |
| | 17 | 0.03 | 30 / 86 | 5.1 / 23 | 3.6 / 18 |

The first pair suggested a sixfold regression, which three more pairs on a third VM did not confirm. **A smaller one remains:** in the two
undisturbed pairs, the median freshness is a quarter higher, trainers use 8.2 to 8.3 vCPUs instead of 7.5 to 7.7, and a pull takes 5.0 ms
instead of 3.8. It was not profiled.
