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
