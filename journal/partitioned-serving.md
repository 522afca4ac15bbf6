# Partitioned serving

## Problem

When no replica holds the model, a request needs rows from other replicas. With shards scattered at random over 200
machines, a request that touches all 16 shards calls 15 peers, and one that touches 256 shards calls most of the cluster.

## Decision

The controller arranges replicas in serving groups that each hold every shard once, and a request stays in its group. The
fan-out is then the group size, which memory alone dictates: 7 calls here. Each distinct key is sent once.

## Cutting the calls and the bytes

Six replicas on three cores held two copies of 16 shards, and served 900 requests/s of 200 Zipf candidates. A temporary
switch changed the policy in the running processes every 9 s, three times each, on a machine that other work kept busy.
CPU is the replicas' total without the compilers, which still ran during the first round.

| Policy | Code | Bytes between replicas per request | CPU per request, us |
|---|---|---|---|
| Own group, every key | Before `a7a58ed` | 17,520, 17,443, 17,806 | 1,433, 1,393, 1,344 |
| **Own group, distinct keys** | Current | 10,443, 10,714, 10,466 | 1,546, 1,371, 1,337 |
| A random holder per shard, distinct keys | `1642a44` | 10,600, 11,041, 11,246 | 1,492, 1,436, 1,458 |

Distinct keys save 40% of the bytes and no measurable CPU at this rate. The third row imitates scattered copies: with only
five peers it raises the calls from 2 to between 4 and 5, and the CPU by 5 to 9% in the compiled rounds. At 200 replicas it
would make 14 calls instead of 7.

Scoring at the peers was not built. A candidate's three rows are on different peers, and a row's contribution to the first
dense layer is 32 floats, which is almost four times the row's 34 bytes.

## What failed on one-core machines

**The first run, at 150 requests/s per replica, ended 20 of 56 replicas with `OutOfMemoryError`.** The 5 s warm-up had not
finished on one core, so the vector code was still interpreted. Requests then queued on the event loop. The frontend's
byte budget did not bound them; my reading is that a call which the client has given up releases its budget while its work
is still queued. Each late call was also repeated on up to three more peers. Peer reads now have a fixed number of permits,
hedges are limited to a tenth of the calls, and the example deployment allows a 60 s warm-up, which took 5 to 10 s on most
machines. These changes were made together and the load was lowered to 100 requests/s, so their separate effects are
unknown. The overload was later repeated locally: 12,000 requests/s for 20 s on six replicas with 200 MB heaps and two
cores in all. They answered 2,346 a second, refused 75%, and failed 1% as `UNAVAILABLE`. No process exited, and the next run
had no error.

**Raising `serving.copies` while replicas joined** gave some replicas twice their share for a while, and the kernel killed
at least one of them; three in all disappeared without a log line. See `memory-limit.md`. The first run at the largest size
failed its audit, because two replicas were still loading a shard. The planner now knows each replica's memory.

**At 100 requests/s, scoring took 57 to 77 ms at p50, and 2.5 to 3.5 ms of CPU.** The suspects, with replicas pinned to cores:

| Suspect | Finding |
|---|---|
| The JIT | The main cause. C2 took 16% of the core, as much as the threads that served requests, and needs thousands of requests to finish. See `warm-up.md`. |
| ZGC | No. Its threads took 1 to 2% of the core, and Serial was no faster. See `jvm-flags.md`. |
| Thread hand-offs | Minor. `88584e5` ran the data loop on the transport's thread. Side by side, that halved the context switches per request, from about 10 to 6, and saved 3 to 10% of the CPU once compiled. It was reverted, because a long task would delay heartbeats. |
| Background work | An idle replica takes 3.4% of the core at a step interval of 20 ms. Its growth with the cluster was not measured. |
| Hedges | Not examined. A hedge's response can raise a version floor above the usual peer's version, which then delays the next read by up to 15 ms. |

The profile of a compiled replica is flat. Socket writes take 21% and `epoll_wait` 12%, against 7% for the table, so the
cost follows the number of messages: smaller groups and longer steps reduce it.

**A read with `min_token` waited 6 s for a paused peer.** Its hedge was due only after `max_wait_ms`, because a peer that
waits for a token is not late. Such a call is now hedged after 500 ms, and the same pause delays it by 0.57 s. That hedge
does not penalize the peer, which would move scoring to another group whenever training is slow.

## Result

`journal/performance-cluster.md` has the figures. Before the request-path warm-up, distinct keys, the routing client and 50 ms
steps, the same 100 requests/s per replica gave these; the four changes were not separated on the cluster:

| Replicas | Freshness p50, p99 | Scoring p50, p99 | Process CPU per request |
|--:|--:|--:|--:|
| 56 | 354, 594 ms | 77, 277 ms | 3.5 ms |
| 102 | 449, 1,114 ms | 68, 251 ms | 2.9 ms |
| 197 | 408, 860 ms | 57, 234 ms | 2.5 ms |

The two failures of that series did not recur: all 200 replicas survived two regroupings, and an overload that made them
refuse up to 31% of the requests.

**A period of 2 s remains unexplained.** The scoring p99 alternates between about 65 and 180 ms from one second to the next.
Sampling five replicas every 250 ms showed the busy intervals at the same even seconds on all of them, with 30 to 150 ms
withheld by the host, and mostly without a burst in any of the JVM's threads. Neither the nodes nor the generator have a
timer with that period. My guess is periodic work of the tunnel or the hosts, but UDP round trips between six idle machines
of that cluster did not show it (p99 6 to 11 ms).
