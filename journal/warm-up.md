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

## Decisions

- **The warm-up ends when rounds stop allocating.** Compilation is asynchronous, so a number of rounds proves nothing, and a
  threshold on speed would depend on the machine. The first version accepted one quiet round, and ended at once on a
  trainer, whose first round only buffers events. It now needs 16 in a row.
- **It is limited by wall time** (`node.max_warm_up`), so that it adds at most 5 s to a start on two cores. A node that reaches
  the limit joins partly compiled. So does one with a much larger model, whose compiled rounds allocate above the threshold.
- **It covers only vector code.** The gRPC and protocol paths are ordinary Java and still start in the interpreter.
