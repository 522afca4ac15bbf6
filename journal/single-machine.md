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
