# The active set

## Problem

At 20 billion rows one copy of the model takes over 100 machines of 16 GB, and every request called each of them. Groups of 8 already missed the
50 ms bound. Two remedies were built: sharing calls between requests (A, `serving.active_rows = 0`), and keeping the recently trained rows on the
node that scores (B, the default of a scorer).

## Where the active rows are

Steps address rows by position, so a scorer cannot pick rows out of a step by key. Only the last option was built.

| Option | Assessment |
|---|---|
| A second table per shard, with its own step column | The owner encodes and applies nearly every change twice, and checkpoints, standbys and relay trees need the second table. |
| A cache that reads fill, with a map from position to entry | Another cache miss per update. Scorers differ, so they cannot compare digests, and a fetched row must be replayed to the scorer's version. |
| **The first positions of each segment, into which the owner swaps trained rows** | No memory on trainers, and no change to checkpoints. Any copy can donate or hash the prefix, and all replicas receive the same steps. |

The owner's choice of rows cannot affect correctness, and a scorer may have any limit. That needed one more bit per keyed row: without it, a scorer
cannot tell a new row, which takes its free position, from the replacement of a dormant one.

An activation is 47 bytes and an update 8. Uniform traffic at 2M events/s would send every replica about 250 MB/s of them, so owners activate at most
500,000 rows a second. That limit and the 125 us per call are reasoned, not tuned.

## Holders at another version

The first sketch had a filter of changed keys on both sides, and a second read after a conflict. Neither was needed. A position already names its
segment, so the scorer knows before the call which version is the oldest acceptable one. A holder that is ahead has the undo log of concurrent readers,
which only had to become longer. It does so only after a scorer has read from that table.

## Result

`docs/scorers.md` has the table; the machine was overloaded by other work throughout, with load averages of 80 to over 400. By the median, B took
337 us per request against A's 415 with 0.5% of uniform IDs, 370 against 396 with 5%, and 520 against 414 with 100%. A scorer with every row took
196. I had expected a larger gain. The likely reasons are that A makes at most five calls in this layout, and that B's one or two misses rarely share a
call, so each costs a wake-up on both sides. Neither was isolated.

Twelve replicas with two copies served 6,000 requests/s of the default Zipf traffic, with 1M rows and 20,000 events/s. These are two consecutive
intervals per cluster, not alternating runs. Every p99 was above 180 ms, and 0.1.0 refused up to 5% of the requests.

| Replicas | Their busy cores | Of 0.1.0, second interval |
|---|--:|--:|
| 0.1.0 | 6.8, 6.4 | 1 |
| No scorers | 6.8, 5.7 | 0.90 |
| Two scorers with 15% of the rows | 4.2, 4.4 | 0.68 |
| Two scorers whose memory holds every row | 3.6, 2.4 | 0.37 |

Only the last row meets the goal of 0.4, and it makes no calls at all. At 500 requests/s per replica, few reads wait at the same time.

`TableBenchmark 10000000 int2` ran alternately three times on `c5be024` and `78d30bb`. The best lookups took 80 and 58 ns, and the best replica
updates 53 and 47 ns, but samples varied by a factor of five. It shows no slowdown of a full replica, and could not have shown a small one.

## What failed

- **The cache of dormant rows took 43% of a scorer's Java samples without locality,** because each miss loaded another key's entry. A byte of hash per
  slot is now checked first. Its gain was not measured separately.
- **Scorers with 640 MB of heap ran out of it during the preload,** three times out of three. A holder of three shards had 110 MB live, mostly byte arrays and undo
  logs, so 16 shards do not fit. The recent versions also kept replaced undo logs reachable, which is fixed. The measurements use 2 GB.
- **One mutation survived at first.** Its test delayed the holders' steps by 900 ms. I think that their streams timed out and they followed the scorer, so that
  they were not behind. At 600 ms the test detects it.

## Twenty billion rows

A tenth of that model is 2 billion rows, and a scorer of 16 GB stores 230M. Che's approximation of an LRU cache that admits a miss with a
probability, here the one that the activation limit leaves, gives these shares of dormant IDs for the benchmark's traffic:

| Rows in use | Active rows | Clips | Authors | Users | Keys per request |
|--:|--:|--:|--:|--:|--:|
| 100M | 150M | 0.5% | 0.5% | 0.5% | 2.0 |
| 200M | 230M | 1.2% | 0.5% | 0.5% | 3.5 |
| 2 billion | 230M | 32% | 14% | 65% | 92 |

So B removes the fan-out only while the rows in use fit one scorer. Beyond that it is A with a quarter of the keys.

## A billion rows on separate machines

Four runs passed their audits and missed the scoring bound. The hit rate was as computed. The estimate from five holders per copy
was wrong about the cost of a miss. None of these causes has been confirmed by a change:

- A scorer moved 19,000 to 26,000 packets a second, three times a full replica's. With two dormant keys per request and 24 holders, most calls carry about one read, so batching saves little.
- Its data threads, which have a lowered priority, took 1.1 to 1.4 cores and waited as long for a CPU. On a scorer without requests they took 0.6 cores, so the reads from holders appear to run on them, behind the steps.
- Scoring p99 alternated between about 40 and 60 ms every second. Release 0.1.0 had the same period with serving groups.
- With 5% uniform IDs, the refusals begin too late: the admitted requests took about a second.

Freshness rose to 5.8 s and then to 3.2 s in the first run. Both peaks began when a trainer's probation ended and work returned to it. Its shards changed hands within a second, so the
worker is the suspect.
