# The order of swipes without a trusted clock

## The problem

A batch that is sent after another one's acknowledgement must count after it, in whichever partition it lands. Leaders logged an estimate of the
controller's clock, and a history kept 21-bit gaps. Testers (models) broke that in four ways: [a one-way delay, a restart, a backlog and a long outage](bugs/swipes-out-of-order.md).
The estimate had no bound on its error and no value before its first sample, and a gap saturated at 9 minutes.

## The time

Only the last option was built. The others failed on paper.

| Option | Why not |
|---|---|
| The time in the token, and a leader logs a higher one | Callers without `previous_token` have the same promise. |
| An interval around the controller's clock, whose width an acknowledgement waits out | The width grows while no controller acts, in every partition. A new controller inherits its predecessor's error or has no sample, so it needs a durable floor and the consent of every leader anyway. |
| A logical time that each entry announces to all leaders before its acknowledgement | It assumes nothing about clocks. But it adds a message per entry and leader, and one paused ingest node stops all acknowledgements, for good if no controller acts. |
| The same with a majority of the ingest nodes | Two ingest nodes then tolerate no failure. |
| **Lower bounds of the other leaders' clocks, extrapolated** | Chosen |

Each ingest process has a clock that never falls, and that advances to any higher reading of a peer or of its log. Twice a second, it exchanges readings with the leaders.
A reading that has arrived is a lower bound of its sender's clock after any delay, so asymmetry can only lengthen a wait. A leader acknowledges a time once all
bounds have passed it. That takes at most a round trip from the append's start, and the commit runs meanwhile.

A new leadership has a clock of which the others know no bound. It therefore logs no events until every other partition's leader has recorded its reading and
returned its own. That leader first commits an append, which excludes a deposed one. After a restart of all nodes, this also spreads the highest time of any log or checkpoint.

Two assumptions remain. Monotonic clocks differ in rate by at most 200 ppm, which a machine that is suspended with a stopped clock violates until its next exchange. After a repair, which may have lost
the latest times, the clock advances to the repair's Unix time, which must be above the clock.

A wrong guess: the first version took the latest time from the leader's own batches, which get their time only in the encoded entry. Nothing waited, and the simulation's new invariant failed at once.

## The history

| Option | Why not |
|---|---|
| Floating-point gaps | After 10 minutes a gap resolves 9 ms, so it cannot order a late arrival. |
| A further word only for a long gap | Most users have such gaps between sessions, and a segment's slots have the width of its longest record. The header's time also wraps after 13 days. |
| Owners hold a partition that leads by 9 minutes | One partition's outage would stop the training of all. |
| **A 52-bit time per swipe** | Chosen. A default record grows from 16 to 24 words. |

Exact times start above all times of cluster version 1, so a swipe itself selects the format, and a trainer needs no cluster version. Snapshots are unchanged.

## Costs

Acknowledgements in the simulation, with round trips of 2 to 3 ms, in one run of each. The host was too loaded for a measurement on real processes at 1M events/s.

| p50 / p99, ms | Estimated clock | Proved order |
|---|---|---|
| No fault, 600 batches | 2.8 / 7.4 | 2.7 / 7.7 |
| The 1.5 s after a leader's crash, 200 batches | 4.3 / 7.9 | 4.5 / 32.4 |
| 60 ms of delay from the other ingest node to one leader, 300 batches | 2.2 / 3.7 | 3.3 / 67.0 |

A history's slot takes 200 bytes instead of 136. `SkipRecordBenchmark 400000 4 6` ran three times, with both versions side by side on that host:

| | Gaps | Whole times |
|---|---|---|
| Nanoseconds per swipe: encode + owner + standby | 573, 713, 631 | 870, 894, 946 |
| Bytes per user on a trainer, with demotions | 234 | 338 |

That is about 0.26 more cores at 1M swipes/s. The low bits are packed by scalar loops, and no attempt was made to speed those up.

Availability pays in two cases, both of which already fail the batches of one partition:

- While a partition has no working leader, a *new* leadership of another one acknowledges no events. It cannot know the times in that log. Existing leaderships continue.
- While a dead leader is not replaced, as without a controller, its bound falls behind by 0.2 ms per second, and acknowledgements wait that long: 12 ms after a minute, and 0.7 s after an hour.
  After 2.8 hours they exceed the timeout of 2 s. A leader that is only cut off could still be acknowledging, and no message tells the two apart.
