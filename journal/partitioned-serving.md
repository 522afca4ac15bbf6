# Partitioned serving

## Problem

When no replica holds the model, a request needs rows from other replicas. With shards scattered at random over 200
machines, a request that touches all 16 shards calls 15 peers, and one that touches 256 shards calls most of the cluster.

## Decision

The controller arranges replicas in serving groups that each hold every shard once, and a request stays in its group. The
fan-out is then the group size, which memory alone dictates: 7 calls here. Scattered placement, removing repeated keys from
a request, and scoring at the peers were not built or measured; they remain the obvious ways to cut the cost.

## What failed on one-core machines

**The first run, at 150 requests/s per replica, ended 20 of 56 replicas with `OutOfMemoryError`.** The 5 s warm-up had not
finished on one core, so the vector code was still interpreted. Requests then queued on the event loop. The frontend's
byte budget did not bound them; my reading is that a call which the client has given up releases its budget while its work
is still queued. Each late call was also repeated on up to three more peers. Peer reads now have a fixed number of permits,
hedges are limited to a tenth of the calls, and the example deployment allows a 60 s warm-up, which took 5 to 10 s on most
machines. These changes were made together and the load was lowered to 100 requests/s, so their separate effects are
unknown, and the overload itself has not been repeated.

**Raising `serving.copies` while replicas joined** gave some replicas twice their share for a while, and the kernel killed
at least one of them; three in all disappeared without a log line. See `memory-limit.md`. The first run at the largest size
failed its audit, because two replicas were still loading a shard. The planner does not know a replica's memory, which
it should.

## Result

`docs/performance-cluster.md` has the figures. The cost per request did not grow from 56 to 197 replicas.
