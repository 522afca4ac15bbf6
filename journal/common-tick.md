# Streams, a common tick, and work beside the commits

## Problem

In release 0.1.0, events and steps traveled by long polls, and workers and owners had unrelated timers. At the peak, 19 ms of the 52 ms of mean stages only waited for a timer.

## What was kept

Streams with credits, the common tick, and computing on events whose append is in flight were built in one commit (`65f28f4`), so only the stages
show their separate gains. These are the means on the same 350 cores; the updates also shrank from 13 to 8 bytes.

| Stage, ms | 0.1.0 | Now | Change that affects it |
|---|--:|--:|---|
| Worker | 7.7 | 5.1 | A tick of 10 ms. It and the pull now overlap the event append, which takes 6.5 ms. |
| Pull | 9.0 | 11.9 | Worse: all workers now pull at the same moment. |
| Push | 4.9 | 3.6 | Streams |
| Step | 11.7 | 8.9 | The owner steps when the tick's pushes have arrived. |
| Relay | 31.6 | 6.0 | Streams, fewer bytes, and the CPU that batched scoring frees |
| Apply | 1.9 | 0.5 | Smaller steps, and fewer cache misses |

The first replica's freshness fell from 92 to 63 ms at p50, and did not fall at p99 (133 and 136 ms). The p99 gain at the last replica is therefore the relay's.

## Relaying a step before its commit

Commit `3d7e683` sends a step down the tree while its append is in flight, and then a short confirmation. It passed 150 simulated seeds. A mutation that
confirms by version and not by content violated `EqualVersionsEqualRows` at seed 39.

It was switched every 10 s in one run at a quarter of the peak. Next-swipe p50 was 41.2, 39.4, 40.8 and 39.4 ms without it, and 42.9, 39.7, 39.3 and 39.3 ms with it. A step
fits in one packet on that network, so the confirmation takes as long as the step. It was removed.

## Other constants

Trainers cycled through six settings, 5 s each, three times in one run at the peak. None beat the defaults in the first row. The guess was that a longer tick
would gain by sending fewer packets.

| Tick, ms | Wait for late pushes | Hedge a pull after, ms | Freshness p50 of each round, ms | p99 of the median second |
|--:|--:|--:|---|--:|
| 10 | 50% of the tick | 10 | 81, 78, 74 | 117 |
| 14 | 50% | 14 | 83, 84, 85 | 129 |
| 20 | 50% | 20 | 89, 88, 81 | 125 |
| 10 | 50% | 30 | 85, 95, 82 | 120 |
| 10 | 90% | 10 | 109, 90, 88 | 129 |
| 14 | 80% | 30 | 92, 90, 93 | 136 |

Not tried: a shorter wait for late pushes, 16-bit gradients, and fewer, larger trainers.

## The ten-minute runs

The first missed the scoring bound with 53 ms, because one load generator was short of CPU. A second ran with six generators replaced, but
only 6 of its 40 partial reports were copied before the machines were released. It has no audit result and no figures.

## Stepping whenever the previous append is done

Commit `cbf9fd2` ignores the ticks of the pushes. The variants were switched every 6 s at 2M events/s, with 15 trainers, 20M rows, and 8 replicas that each served 4,750 requests/s.
The hosts withheld 0.3 cores per machine on average, and that varied more than the variants do. A dash is a period that a bug in the experiment spoiled.

| Variant | Freshness p50 / p99 of each round, ms | Steps/s | Busy cores of a replica |
|---|---|--:|--:|
| **Wait for the tick's pushes** | 73/160, 68/129, 120/326, 51/104 | 1,450 | 1.8 |
| Step when the append is done | 63/160, 78/350, -, 44/78 | 2,750 | 2.0 |
| The same, with the workers' ticks out of phase | 59/304, 78/245, -, - | 2,800 | 2.0 |
| The same in phase, applying a step during its append (unsafe) | 68/434, 97/228, -, - | 2,800 | 2.1 |
| Step every 10 ms | 138/376, 55/129, 78/213, 63/263 | 1,500 | 1.8 |
| The same, out of phase | 78/198, 112/304, -, - | 1,500 | 1.8 |
| Ticks and steps every 7 ms, out of phase | 120/434, 68/138, 90/198, 63/149 | 2,000 | 1.9 |

Stepping at once gained 7 to 10 ms at the median in two of three adjacent pairs, and nothing consistent at p99. It doubles the steps, which cost these replicas 0.2 cores although they relayed none. At the peak, where
the last replica sets the freshness and spare CPU sets the request rate, I expect twice that cost. It was not kept.

Building a step takes 1.0 ms at the median, or 0.5 ms at the higher rate, which bounds the gain of building it during the previous append. A version with two appends in flight crashed on its head reads and has no figures.
A safe one would need a table that hides uncommitted steps from pulls, checkpoints and donors, and rolls them back.
