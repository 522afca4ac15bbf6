# Steps and snapshots yield to scoring

## Problem

On 60 replicas of four cores, the scoring tail follows the machine's load steeply, whatever causes that load. These are single runs of `3d71592c`.

| Phase | Busy cores of the median replica | Mean time of a request inside two sampled replicas, ms | Scoring p99, ms |
|---|--:|--:|--:|
| The peak | 2.6 | 1.3 to 1.9 | 23 |
| Two zones carry it | 3.0 | 2.3 to 2.9 | 44 to 50 |
| They also send snapshots, 24 MB/s each | 3.4 | 3.2 to 4.9 | 65 to 115 |
| They apply the backlog of the failover | 3.5 | 4.0 to 5.0 | 205 |
| Twice the events | 3.4 | 7 to 10 | 104 |

A relay also applied each message before it read the next, so the delays added up along the tree: with twice the events, half of the replicas were 8 s behind and the last over 30 s.

## Design

A replica is *overloaded* while its scoring calls wait for over 2 ms on average, and [some call waits most of the time](bugs/bursts-paced-the-steps.md). That lies between the first two rows, and far below the wait at which requests are refused.

| Mechanism | Rule | Reason |
|---|---|---|
| Relay first | A step is relayed on arrival and queued. The loop reads its sockets after each millisecond of applying. | A relay's backlog reaches no follower, until it fills half of the window. |
| `ApplyScheduler` | In an overload, applying gets a quarter of each shard thread's time. From a wait of 1.5 s that share rises, and at 3 s it has no limit. | Lag stays within a tenth of `serving.max_lag`, and within the 5 s of freshness, if the CPU suffices at all. |
| Version demand | For 2 s after a read has needed a later version of a copy, its steps do not yield. | A review found two faults of the first design in simulation. With overloaded holders, 723 of a scorer pair's 1,000 requests got `UNAVAILABLE`. And once a peer's response had raised an overloaded replica's version floor, every later request went to a peer and raised it again. |
| `FanOutThrottle` | A replica whose steps have waited for 1 s counts as far behind. | When many are, the backlog moves to the event log before they take CPU back from scoring. |
| `StepPacer` | While over a third of the replicas are overloaded, owners step every 40, 80 and then 160 ms, each shard in its own phase. | Lag alone saves no work. Fewer messages save packets, and a hot row is applied once per step. |
| Donors | An overloaded replica refuses for 2 s, and then regains its rate over 8 s. A trainer with a backlog sends at a quarter. | Steps catch up before snapshots resume. |
| First loader | Per shard and zone, one loading replica goes on to the trainers after six refusals. The others wait for it, for up to a minute. | A returning zone needs one copy from outside instead of 20, and spreads it with its own idle CPU. |
| Sources | An overloaded follower does not hedge, and leaves a source that is 400 ms late instead of 50. | Its own queues are the likelier cause, and both reactions add load. |

The dense shard is not paced: its steps are small, and fewer of them would change how it learns. Reports of an overload need cluster version 2. Before that, replicas yield but owners do not react.

## Options that were not built

| Option | Why not |
|---|---|
| Withholding a stream's credit | It also stops the relay's followers. |
| Handing the followers to other relays | In a zone's loss every relay is overloaded, so they would only collect at the gateways. One overloaded replica already loses requests to the clients' routing. |
| A longer tick for the workers | It did not help an unreleased build at twice the peak, whose backlog had already made the steps large. So pacing should gain little there, and more in a zone's loss. |
| Pacing by the existing reports of late copies | It needs no new field, but every failover would slow the steps for seconds. |
| Donating from copies that are still loading | It would pipeline the waves, but a chunk's rules assume a complete donor. |

## Results

In `ScoringPriorityTest`, an overloaded relay is 1.5 to 3.5 s behind while the other replicas stay within 50 ms and change no source. Of a returning zone's snapshot bytes, over four fifths come from that zone, and none from an overloaded replica.

One machine did not show a gain in the tail. `scripts/benchmarks/shared-core-replicas.sh` ran once per build, with 2M rows and 50,000 events/s, on six cores of a machine at a load of about 200. The generator shared its cores with the trainers.

| Requests/s | Build | Scoring p50 / p99, ms | The generator's lateness at p99 | Freshness p50 / p99 | Changes of source |
|--:|---|---|--:|---|--:|
| 4,000 | Before | 3.6 / 55 | 5 | 165 / 684 | 9 |
| 4,000 | After | 4.7 / 44 | 8 | 299 / 741 | 0 |
| 7,000 | Before | 7.5 / 78 | 6 | 158 / 406 | 9 |
| 7,000 | After | 5.6 / 106 | 48 | 279 / 1,294 | 0 |

Pacing cost about 130 ms of freshness. The mechanisms' separate gains were not measured. Earlier runs gave the generator one core, and several of those collapsed with either build, probably while it compiled; one pair that did not had a p99 of 104 before and 97 after, at 100,000 events/s.
Two zones' packets and snapshots exist only on many machines.

The start and preload of six replicas changed 331 to 469 sources in all before, and 238 to 349 after, in three runs each. That is far from the [400 per second](relay-failover.md#a-busy-follower) of 60 replicas, which was not measured again.
