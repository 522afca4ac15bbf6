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

## Dormant rows

The recorder writes 240 new rows per second, so its own traffic would need minutes to fill even a small memory, and its 24 hot rows
would never leave it.

| Option | Verdict |
|---|---|
| A memory of about 1,000 rows, without other traffic | Not built. The summaries limit the disks to about 25 times the memory's rows, which the clips reach in 100 s. |
| Filler events with new IDs only | Not built, for the same limit. |
| A steady stream over fixed filler rows | Not built. The metrics could not tell the recorded rows' reads and promotions from the filler's. |
| **Bursts over fixed filler rows, with the metrics sampled between them** | Chosen. In 190 s, 91 to 92% of the rows were dormant, each node read 5,800 to 10,500 recorded rows from its disk, and 2,200 to 3,500 were promoted. |

A restore undoes events, which would suspend nearly every check of a history. It therefore runs after the final read, and is compared with it.

The first runs found four faults that no unit test had. Three of them needed no disk fault.

| Symptom | Cause |
|---|---|
| Five seconds into the first run, standbys and replicas reported "does not fit", and refused reads for 30 s | A replaced file's summary stayed in `table.max_memory` for 2 s. In the regression test, 177 KB were counted for 44 KB. |
| `tuvalu export` refused every shard | It could not receive dormant rows. They now go to a temporary file, with a map of the keys that later steps remove. |
| `tuvalu verify` found trainers and replicas different in every shard | A row's hash began with its byte offset, and a trainer's rows are longer. |
| Deleted IDs stayed on a disk after `old-files-trainer` | A node listed its directory only when it started. |

A wrong guess: an owner resets its failure time with each attempt to reload, so one whose disk refuses reads and writes seemed to keep
its shards for ever. `failed-disk-trainer` showed visibility within 0.7 s without a change, and the prepared fix was dropped.

## Enforced limits

Enforcing every limit would fail nearly every run on a shared machine: at a load average of 40 on 32 cores, the scoring p99 outside faults
was 62 to 79 ms. `scripts/test-history` therefore enforces the limits that are measured in seconds, and only reports scoring and the ratios.
In three later runs, that p99 was 39 ms once and 79 to 80 ms beside other work, and ten ratios ranged from 0.5 to 1.9, against a limit of 2.
