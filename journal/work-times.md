# Judging a writer by the time of its work

## Problem

A batch needs every shard, so the slowest owner sets everyone's freshness. At the peak, a trainer with a quarter of its CPU withheld took 37 ms per commit instead of 6,
and the detector [did not notice](bugs/slow-writer-kept-its-work.md). Its pushes and pulls were 20 to 30 ms longer too, which points at its network path and not at its computing.

## The signal

| Option | Result |
|---|---|
| The time of a step or a batch | Not built. It includes the wait for other trainers, so the victims look slow too. |
| Steal, or the lateness of a loop's timers | Not built. Neither shows a queue in the network path, and steal misses CPU quotas. |
| Appends, confirmed by probes | Too insensitive to pauses. A process that ran for 8 ms in every 43 began its appends just after each pause, so they took 7 to 18 ms against 2.5, while its probes took 25. |
| **Probes, with a lower limit if the appends are slow too** | Chosen. Appends alone count only from 500 ms, because one slow storage node delays some writers and not others. |

Each time is the root mean square over a second, which weighs occasional stalls more than a mean does. A node must be an outlier for 2.5 s more than it is not.

## Stability

A move loads the other nodes. The peers' times are therefore multiplied by the ratio of the node's work to theirs, in partitions and shards or in appended bytes, and a machine above 85% of CPU is
compared only with peers that have as much work. I first squared that ratio. With two units of work against one, a trainer then needed ten times its peers' time, and the simulated ones stayed just below that.

The spare nodes follow from the busy share of the machines' cores, because the network took nearly half of a trainer's CPU outside its process. These loads are from a full-size run before the change:

| Role | Nodes | Load | Spare by the third | By the load |
|---|--:|--:|--:|--:|
| Trainers | 15 | 52% | 5 | 5 |
| Trainers, without a zone | 10 | 75% | 0 | 1 |
| Ingest nodes, without a zone | 4 | 41% | 0 | 2 |

The third remains as a minimum for the other symptoms, since replicas and cluster version 1 report no load. For the same reason `LATE_RESPONSES` stays, which also reacts six times as fast.
Nodes that share a machine each report its whole load, so the new symptom moves nothing on a busy test machine.

## Returning work

No measurement of an idle node predicts its speed under load. A synthetic load would, but it takes CPU from a contended host and from the node's standbys, so I did not build it.
Instead a node stays slow while its probes take twice as long as those of working peers, and then for eight periods, as long as its role is busy.
A trainer that is slow whenever it has work now gets it back three times in 15 minutes, for 3 s each.

At first the probes of an idle node counted without a time limit, and after any symptom. A model reviewer showed that a healthy trainer with round trips of 9 ms among peers with 4 then stayed slow for good
after one stall. They now count only for five minutes after slow work that was measured under load.

## Results

The simulator ran nine trainers with nine shards, of which three ran for 8 ms in every 41 to 45. Times are from a batch's sending until a replica reflects it, 4 to 7 s after the onset, for one seed.

| Variant | p50 / maximum, ms |
|---|---|
| No fault | 17 / 29 |
| Without the new symptom | 66 / 179 |
| The same, with eight batches in flight instead of four | 78 / 192; not kept |
| The new symptom alone | 56 / 110 |
| **Also a third trainer for a shard whose two are slow** | **17 / 28** |

Marking alone gains little: with a third of the trainers slow, some shard probably has two of them.

On real processes, `scripts/benchmarks/slow-trainer.sh 4 0.06 0.14` shared 14 cores with a load of 100 to 250, which hid the difference. In two runs `LATE_RESPONSES` marked the paused trainer first,
and no other writer was marked. In the one run of the previous build it kept its work.
With `slow-trainer.sh 5 0.11 0.34` at 3,000 events/s, which withholds a quarter of the time, the three controllers found `SLOW_WORK` after 4 to 6 s, and marked no other writer.
That is one run, without one of the previous build, so the gain on real processes is not measured.

## What remains

- A shard with two slow trainers stays slow until the third has loaded it. If its standby is missing instead, that load begins only after `controller.replica_grace`.
- When more nodes are outliers than can be spared, the first ones lose their work, and not the worst.
- A queue of training stages for a backlog was not tried. At the peak, computing takes 1.5 ms of a tick.
