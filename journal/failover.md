# Failover on real processes

The history checker found three defects that the simulator had missed. All times are from local clusters on a shared
32-core machine at a load of 55 to 150, so they are upper estimates, and mostly single samples.

## A training outage took the feed down

With every trainer killed or paused, replicas refused with `STALE` from `serving.max_lag` on, in 2 of 3 outages. The
coordinator's storage client was suspected, but the storage nodes' logs showed that it had sealed the logs within 0.5 s.

A trainer can stop between a commit and its delivery. The sealed head is then one step ahead of every replica. A follower
reads the log only after the owner answers `NOT_IN_MEMORY`, and the sealing coordinator had no handler for that request.
The simulator's commit and delivery are so close that its scenario never stopped between them. `FreshnessGateTest` now
withholds the last steps, and the checker reports such a refusal as a violation.

## Moving shards to a restarted trainer took 5 to 8 s

The logs showed "ZooKeeper client connection has expired" during the move, and the first guess was a short session
timeout. That message also reports the client's own replacement of a session whose server seems to stall. The stall probe
answered through a callback, which queues on the session's event thread behind BookKeeper's callbacks. A process that is
loading those classes therefore looks like a stalled server. One move took 2.5 s without any replacement, so class loading
alone was also too slow.

| Option | Result |
|---|---|
| A longer session timeout | Not changed: it plays no part in a replacement. Storage nodes also need a short one, because their registration is ephemeral. |
| The old owner writes until it is fenced | Rejected. It is safe, but workers push to the owner that the placement names, so the old one would only append heartbeats. |
| **A blocking probe**, which the connection's own thread completes | No replacement on a trainer or ingest node in a run with three restarts of trainers. |
| **`StorageProbe` before readiness and before any optional move** | Creates, recovers, reads and deletes a ledger. It also keeps logs away from a node that cannot reach storage. |

With both (`python3 -m checker run --seed 3 kill-trainer pause-replica drain-trainer kill-replica drain-ingest`, load 95):

| Event | Longest time to visibility |
|---|---|
| Eight shards return to a restarted trainer | 1.5 s; each took 0.2 to 0.8 s from its fence to its new owner |
| A trainer drains to a warm one | 0.4 s |
| An ingest node drains and returns | 0.15 s |
| A trainer is killed | 1.9 s |
| A replica is killed, or paused | 0.17 s, 0.12 s |

The target of 1 s for a move is missed while the receiving process still runs interpreted code on an overloaded machine.

A visibility of 3.3 s after a replica's pause looked like slow relay failover. The trainers' own versions had stopped too:
the pause overlapped such a move, which the previous fault had caused.

## Planned hand-overs, with and without spare CPU

`benchmarks/hand-over.sh` drains and restarts a trainer and an ingest node under load. The suspects for the move of 1.5 s above
were heartbeat rounds, ledger recovery, the workers' retries and the followers' rerouting. With spare CPU they add up to under
300 ms, and did so before any change. At 500,000 events/s on an otherwise idle 32-core machine, three alternating runs each, with
steps of 11 s; no request failed:

| Worst in the run, ms | `4cab441` | `3520b60` |
|---|---|---|
| Freshness | 725, 285, 283 | 255, 281, 200 |
| Acknowledgement | 399, 166, 138 | 194, 153, 158 |

The host withheld CPU during the first of these runs, so the table shows no gain. The slow cases need a starved machine, here
14 nodes on five cores at 50,000 events/s, one run each:

| Finding | Change | Result |
|---|---|---|
| The restarted trainer reached `node.max_warm_up`, then 5 s, and freshness rose to 11 s when it received work. | The limit is 60 s. | 1.6 s on its return and 1.7 s in a drain, in a run that also had less competing load. **The target is still missed there.** |
| Owners were balanced while copies were still moving, so one shard changed its owner twice in 1.5 s. | Owners are balanced after the moves. | In the simulator a return takes 5 takeovers instead of 8 to 11. With storage delays of 15 to 30 ms each way, visibility fell from 790 and 1,026 ms to 439 and 455 ms (4 and 8 partitions). With 7 to 15 ms it went from 386 and 544 to 551 and 331. Not timed on real processes. |
| From reading the code: a worker could not fetch a moved partition's last entries until the new leader had loaded its fingerprints. | The leader serves them once it has taken the log over. | Not timed, because these runs have few fingerprints. Acknowledgements still wait for that load. |

## A writer that cannot hear the storage nodes

Such a trainer stalled visibility for 7.0 s on separate machines: an append fails after 5 s, and only failures were reported. The
simulator had missed it because its storage operations fail within 2 s. `FailoverTest` now also leaves them unanswered.

| Option | Result |
|---|---|
| A shorter append timeout | Rejected. Every slow fsync would cause a takeover. |
| A flag for an append older than 1 s, as ingest nodes had | Rejected. When storage is slow for everyone, each writer's flag comes and goes, and at some moment a minority has it. |
| **Report the oldest append's age and the recent peak latency** | A writer is moved when its stall exceeds the failure timeout and 8 times the latency of half of the writers. In the simulator, visibility stays under 3 s for a trainer and an ingest node, and 60 s of storage delays up to 2.5 s each way move nothing. |

Appends are timed in the storage client's callback, because on the event loop an overloaded trainer would look cut off. A
quarantine used to end after 15 s whatever the node's state, which would repeat the stall. The stall is now reported until an
append succeeds, and the storage probe supplies those appends.

## Processes of a deleted cluster

Such a process was known to keep its old placement. Reading the code showed worse: an old replica would prove its old copy
fresh against the new owners' lower heads, and an old writer would claim the new logs with its higher epoch.

A check in heartbeats alone would race with those calls. A check in the transport's handshake would need a rule for connections
that open before a node knows its cluster, and the simulator would not run it. The cluster's ID is therefore part of each method's
name, for 17 bytes per request. [Storage](../docs/deployment.md#a-cluster-that-is-created-again) lists the other two checks.
