# Where the time goes at full size

[A later entry](limits-at-full-size.md) has these tables after the changes that they led to.

A model ran `5f1c16d4` at the peak: 2M events/s, 300,000 requests/s and 200M rows, for 180 s. The 360 server cores were in three zones, each with 20 replicas, 5 trainers and 2 ingest nodes of four cores,
and 5 storage nodes and a coordinator of two. There were 15 shards, 15 partitions and 36 generators. Each figure is from one run, and every audit passed.

The machines were shared VMs with a round trip of 3 ms, whose network tunnel uses their own cores. *Steal* is the CPU time that a host withholds; 31 of 135 machines had over 0.25 cores of it.
A *quiet* generator had under 0.1. An [earlier run of the same commit](where-the-time-went-unreleased.md#the-first-table-the-peak), with six larger trainers, has each phase's median, 90th percentile and slowest machine.

## The time and its limit

| ms | Typical | Slowest 1% | Limit | How the limit is counted |
|---|--:|--:|--:|---|
| A scoring request, from a quiet generator | 8.6 | 26 | 3.2 and 12 | A C program with the same traffic, on other machines |
| An acknowledgement, from a quiet generator | 12 | 89 | 7 | Two round trips and one fsync |
| From the acknowledgement to the first replica | 403 | 1,327 | | |
| To half of the replicas | 434 | 1,384 | | |
| To the last replica | 545 | 1,499 | 22 | Half a tick, the pull, the push, the commit, three relays, 2 ms of computation and the probe's response |

The benchmark reports no time for 90% of the replicas. Taken singly, the 30th, 54th and 60th replica had medians of 434, 447 and 471 ms. So the long tail is at most a fifth of the typical time,
and three quarters of it pass before any replica has the batch. Over all generators, the slowest 1% of the requests took 122 ms.

## What the machines did

| Median machine | Cores | Its process | Network and kernel | Disk wait | Idle | Steal, median and highest | MB/s sent or written |
|---|--:|--:|--:|--:|--:|---|--:|
| Ingest node | 4 | 0.7 | 0.7 | 0 | 2.3 | 0.17, 1.3 | 50 |
| Trainer | 4 | 1.2 | 1.0 | 0 | 1.6 | 0.15, 1.5 | 68 |
| Replica | 4 | 1.8, with 0.8 each for scoring and steps | 0.9 | 0 | 1.2 | 0.03, 0.85 | 46 |
| Storage node | 2 | 0.45 | 0.55 | 0.13 | 0.8 | 0.01, 0.27 | 92 |

## Why the last ones were last

Trainers waited for other trainers, on slower machines with the same work. Each batch needs every shard, so the slowest owner sets the pace.

| Mean ms per stage | Pull | Push | Step | Commit |
|---|--:|--:|--:|--:|
| Ten trainers with little steal | 15 to 19 | 2 to 5 | 7 to 13 | 5 to 7 |
| One with 1.0 cores of steal | 46 | 23 | 84 | 37 |
| One with 1.5 cores | 217 | 53 | 194 | 79 |

The first of those two kept its shards for 123 s. Later, when two trainers had much steal instead of five, the slowest 1% of each second took 160 to 330 ms.

## Beyond the peak

| Case | Scoring p99, ms | Freshness | Cause |
|---|---|---|---|
| 4M events/s | 99 | 8 s to half of the replicas, over 30 s to the last | Replicas had 3.4 of 4 cores busy, and steps did not yield to requests. |
| 600,000 requests/s | 82 | 1.5 s typical, 3.1 s for the slowest 1% | No request was refused, so the queues grew. |
| A zone is lost and returns | 90 to 199, for minutes | Up to 19.5 s; acknowledgements up to 29 s | 40 replicas had 0.2 idle cores each, and also donated snapshots. One slow ingest node kept its partitions. |
| The first rows move to disk, on 94 cores | 30% refused for 8 s | Up to 10 s | Unconfirmed; each replica cleared a cache of 1.9 GB at that moment. |

So the peak needs another coordination among trainers, which move work away from a slow one, and everything beyond it needs replicas with less to do.
