# Atomic reads without blocking

## Problem

A scoring request reads about 400 rows from 16 shards and must see each shard at one version. At the peak a replica
applies 640 steps of 7,000 rows per second, so many requests overlap a step, and on a four-core machine the writer is
often descheduled in the middle of one.

## Options

`taskset -c 30,31 benchmarks/run.sh AtomicReadBenchmark` runs one writer at the peak step rate and three readers of 401
keys on two cores, over 5M rows. These are three alternating rounds of 2 s, with G1, on a 32-core AMD EPYC VM whose load
average was 60 to 85, so other processes shared the two cores. The comparison is meaningful; the absolute values are not.

| Scheme | p50, µs | p99, µs | p99.9, µs |
|---|---|---|---|
| Undo log (chosen) | 131, 126, 128 | 1,431, 1,464, 1,203 | 6,258, 5,091, 4,994 |
| Seqlock per shard, retrying only the changed shards | 725, 1,049, 379 | 29,749, 23,369, 18,427 | 123,320, 263,863, 23,588 |
| Read-write lock per shard | 677, 488, 406 | 9,344, 6,539, 2,328 | 27,866, 13,257, 6,460 |

The seqlock was expected to beat the lock and is the worst: its readers spin on the core that the preempted writer needs.
Both alternatives still pay for writing the undo log in this benchmark, which lengthens their critical sections.

Rejected without a prototype:

- **An overlay per step, folded into the table later.** Every lookup probes two tables, and the fold must wait for slow
  readers.
- **Copy-on-write rows.** Rows would move on every update, but steps address them by position.
- **A stamp in each row that points into the undo log.** It adds 4 bytes to a 44-byte row, and a deleted row is no longer
  reachable to carry a stamp, so deletions need a scan of the log anyway.

## Choice

The writer appends a row's old value to a ring before it changes the row. A reader copies rows with no synchronization
and then compares one counter per shard. Only for a shard that changed does it repeat the lookups and scan the new
entries. Two details came from reviewing races before any test ran:

- Rows and indexes are reused at once, so a racing lookup could combine the feature of one key with the ID of the next. A
  per-segment counter of reclaims detects this. It has no "in progress" state, unlike a seqlock.
- A writer that replays a backlog could overtake a large read forever. A reader that is overtaken twice asks for a larger
  ring.
- While a step changes only weights, which is most of its duration, the first pass has found the right rows. The reader then
  skips the second lookup; [table-layout.md](table-layout.md) has the gain.

## Does the stress test detect a broken scheme?

`AtomicReadStressTest` was run once with each mechanism removed.

| Removed | Failed tests of 3 |
|---|---|
| Restoring rows from the log | 3 |
| The check that the ring has not wrapped | 2 |
| The reclaim counter | 1 |
| The check for insertions and removals, before the first pass's rows are reused | 2 |
| Invalidating the log on replacement and close | 2 |
| Nothing, with `-Dtuvalu.stressRounds=3000` (50 times the default) | 0 |

All runs were on x86-64. The fences are written for weaker memory models but have not run on one.
