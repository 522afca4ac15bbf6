# Warming up the vector code

## Problem

Until C2 compiles it, each Vector API operation is a loop in Java that allocates its result. A new replica would take
traffic in that state, and so would a new trainer when shards and partitions move to it. A standby is not the case to fix,
because every trainer also runs workers and usually owns other shards.

## Measurements

One run each in a new JVM, with four processors visible, on a 32-core machine at a load of 180 to 270. A request reads and
scores 200 candidates; a batch trains 1,000 events.

| | Call 1 | Call 4 | Call 16 | Call 64 | Total |
|---|---|---|---|---|---|
| Request, cold | 641 ms | 40 ms | 61 ms | 8 ms | 2.8 s for 1,024 |
| Request, after the warm-up | 0.16 ms | 0.05 ms | 1.8 ms | 0.06 ms | 0.18 s |
| Batch, cold | 1,983 ms | 2,598 ms | 127 ms | 10 ms | 8.8 s for 256 |
| Batch, after the warm-up | 12 ms | 43 ms | 6 ms | 2 ms | 1.5 s |

These warm-ups ran to their end, which took 7 s for the replica and 11 s for the trainer. In a local cluster at a load of 95,
one of the two finished after 2.2 s and the other reached the limit of 5 s.

## When it ends

Compilation is asynchronous, so a number of rounds proves nothing, and a threshold on speed would depend on the machine.

| Criterion | Result |
|---|---|
| One round that allocates little | Ended at once on a trainer, whose first round only buffers events. |
| 16 such rounds in a row | Three of eight one-core replicas had not met it after 60 s: some orders of compilation left a kernel allocating. |
| **A number of rounds after which `Compiler.queue` is empty** | Covers code without vectors too. The other rounds pause for 15 ms, to leave the core to the compilers. |

`node.max_warm_up` was 5 s, which one core exceeds. It is now 60 s, since the warm-up ends by itself.

## The request path

With only the vector code compiled, a one-core replica at 100 requests/s spent 16% of its core in C2 and ran gRPC, Netty and
the protocols in profiling code. A method without loops reaches C2 after 5,000 calls, which at that rate is 50 s. A replica
therefore also runs two replicas, a synthetic owner and a gRPC client inside its process, over loopback.

An early version of `benchmarks/one-core-replicas.sh` measured eight such replicas at 800 requests/s and 200,000 events/s,
from 5 s after their first request, alternately on an idle 32-core machine:

| Version | Scoring p50, ms | p99, ms | Cores of the eight |
|---|---|---|---|
| Vector code only | 5.2, 3.0, 3.1 | 627, 242, 218 | 4.1, 3.9, 4.0 |
| Request path too, with the nice value below and the loop of `88584e5` | 1.9, 1.4, 1.5 | 71, 43, 81 | 2.6, 2.2, 2.4 |

The generator shared its cores with cold trainers. It ran 132 to 1,638 ms late at p99 in the first row and 15 to 21 ms in the
second, so only the medians and the cores compare the replicas.

On four cores, two replicas with this phase and two without ran side by side at 1,250 requests/s each. In the first seconds
of load they took 0.5 and 1.1 cores. Afterwards their scoring threads took 41 to 44% and 43 to 44%, so the client's
classes in the profiles cost nothing measurable.

- **Running it before the join was a mistake.** It takes 17 s on four cores and over 20 s on one, which lengthened every
  restart and outlasted `controller.replica_grace`. It now runs while the replica loads, and the replica reports no shard
  until it ends.
- **It cannot predict every branch.** With the warm-up before the join, the first real requests discarded about 140 compiled
  methods. On one core the C2 thread therefore gets a nice value of 10 afterwards. Toggling that every 3 s in one run, 1.4 to
  2.6% of the requests took over 5 ms at the default priority, and 0.1 to 1.5% at the lower one.
- **`tuvalu up` turns it off**, because its replicas share the machine's cores. The loopback cluster used neither TLS nor
  HTTP/JSON.

## A power loss of all machines

A replica reported no shard until it was warm, which keeps traffic off cold code while warm peers exist. When all replicas
restart together, none does. In the history check at `8913874` (five two-core replicas in two serving groups, 1,000
requests/s), the warm-ups took 25 to 53 s. Acknowledgements resumed 14 s after the power loss and scoring after 45 s.

A cold replica now offers its shards as soon as one of them has no other ready holder. Its synthetic requests go on only while
no real ones arrive. The loopback cluster was replaced by one loopback server that scores from a private table over gRPC and
HTTP, because the synthetic owner had to follow every change of the protocols between nodes. Real steps warm that path while
the replica loads; peer reads and the code between the server and the table start cold.

`scripts/benchmarks/power-loss.sh 45`, alternately, on a 32-core machine that other work kept at a load of 24 to 55:

| Version | Shards loaded, s | Scoring resumed, s | First 200 HTTP requests, 45 s later: p50, ms | p99, ms |
|---|---|---|---|---|
| 0.1.0 | 13, 14, 17 | 23, 23, 29 | 2.4, 1.7, 2.8 | 11.5, 9.9, 6.2 |
| Cold replicas serve, and HTTP is warmed up | 13, 15, 19 | 13, 15, 19 | 2.6, 2.9, 3.9 | 7.1, 10.5, 9.8 |

The latencies show no gain from warming HTTP, and the medians are higher. The replicas were not confined to two cores there,
and the machine's load hides differences of this size.

JDK 25's ahead-of-time cache was not tried. It must be made by the exact JDK build that runs it, so the archive cannot carry
one, and it stores profiles and not compiled code, so the compilers would still need their CPU time.

## A returning trainer

A few hundred batches of 250 events compiled the loops, but not the methods that run once per batch, some of which use vectors.
The pull codec never ran. Real input then deoptimized methods through buffer growth, another subclass of `ByteString`, event counts
above 255 and runs of skips.

| Option | Result |
|---|---|
| Thousands of varied batches before the join | 12.2 s instead of 5.4 s. A restart then risks `controller.replica_grace`, and with it the trainer's copies. |
| The same in the background | Work returned after 7 s. The compilers were then never idle, so synthetic batches competed with real ones for 20 s. |
| **The same while the trainer loads, with no optional work until it ends** | It takes 8 to 9 s, and work returns 3 to 4 s later. Work that no other trainer can take cancels it. |

One of three trainers was killed and restarted at 200,000 events/s, twice per version, on a 32-core machine at a load of 25 to 110. The counts cover the model, the table and row reads in
the 4 s after its first takeover (`-Xlog:jit+compilation=debug`). The first new run lacked hot IDs, delayed pushes and local pulls.

| | Before | Now |
|---|--:|--:|
| Deoptimized C2 methods | 12, 14 | 9, 6 |
| C2 compilations | 51, 70 | 33, 26 |
| CPU time of the workers' thread in its busiest 500 ms, ms | 264, 187 | 164, 157 |

That thread takes about 110 ms a few seconds later. The owners' threads showed no gain. The transport, BookKeeper's appends, event
decoding and the classes around `ShardOwner` and `Worker` still start cold, and the effect on freshness at the peak was not measured.
