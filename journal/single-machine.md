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

## Open questions at `8913874`

The [current figures](../docs/performance-single-machine.md) have much shorter scoring tails. They were not alternated with the
earlier ones, so a difference can also come from the VM or the longer run.

- **Long acknowledgement tails coincide with a slow `log` stage.** At 1M events/s, its mean was 15 to 24 ms in the three
  undisturbed runs with an acknowledgement p99 above 100 ms, and 3.4 to 4.2 ms in the four with 30 ms or less. Two of the slow
  runs were tuned ones with a scoring p99 of 10 and 12 ms, so CPU contention is an unlikely cause. The shared disk is the
  suspect, despite the single tmpfs run above; it was not measured.
- **2M events/s without scoring held once before, and in none of three runs now.** The `log` stage took 0.2 to 2.2 s.
- **The overload case accepts about 20% fewer events.** The cause was not examined.
