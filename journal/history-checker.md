# Trainers, slow nodes and overload in the history checker

## Problem

The recorder read from trainers, but the checks of staleness and rollback skipped those reads. No fault slowed a node or
overloaded the cluster. All runs below shared their cores with other work.

## Trainers

With the replicas' checks applied to trainers, release 0.1.0 fails after
`pause-trainer pause-ingest kill-storage kill-all-trainer pause-all-trainer`: 97 unflagged stale responses, 2 uses of a
lagging copy and 118 rollbacks of a shard's version.

A wrong guess: if replicas show one value of a row at versions 1841 and 1843, a trainer must show it at 1842. Two rounded
updates can cancel exactly, which happened once in 1,943 observed pairs of consecutive events. For rows with one event,
the rule follows from the checks of P2 and P4, so the check was removed. A unit test shows that those detect an
uncommitted row.

## Slow nodes

A probe waits for its batch, so a stall of 7 s was one sample among hundreds, and the p99 omitted it. A waiting client now
adds a sample every 100 ms. This also counts the part of an early stall that outlasts the first 3 s of a fault.

The ratio to the normal p99 is only as strict as the run is quiet: the normal visibility p99 was 89 to 298 ms in these runs.

## Overload

| Clients | Events per batch | Events in 8 s | Retries | Slowest visibility, s |
|--:|--:|--:|--:|--:|
| 32 | 2,000 | 4.8M | 0 | 0.7 |
| 128 | 25,000 | 9.8M | 496 | 6.8 |

The first is no overload: clients that wait for acknowledgements slow down with the cluster. The second exceeds ingest's
budget for requests, and its backlog outlasts `serving.max_lag`, so it exercises retries and the `stale` flag.
