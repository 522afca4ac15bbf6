# Whole-cluster simulation

## Problem

The shard, trainer and serving protocols interact with the log and the controller through timeouts, takeovers and
placement changes. Tests on real processes reach few interleavings and cannot repeat one. The simulation runs the
production classes of every role on one thread in virtual time; [Cluster simulation](../docs/testing.md) describes it.

## Choice of reference

| Option | Assessment |
|---|---|
| Compare event counts with the acknowledged batches at the end | Misses a wrong response during a fault, and cannot work once rows expire. Kept only as a final check of the dense event count. |
| Inspect the nodes' tables after each simulator event | Needs access to internals, and a run has about 230,000 events. Not built. |
| Rebuild the state from each entry that the storage commits | Chosen. It gives every row at every version, so each response has one expected value, and a doubled or dropped range fails at the step that commits it. |

The reference applies steps with the production `ShardTable` and scores with the production `Scorer`. It therefore
checks the protocols, not those two classes, which have their own references.

## Defects found

No run has shown a lost, doubled or wrong value. All seven defects concern liveness, availability or scale.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 11 of the first 200 seeds | A standby or replica stays in `loading` forever. | A chunk was brought forward from the step window only. With a rate-limited donor and a small window, every chunk was too old on arrival. | Each transfer collects the steps that arrive during it. |
| 1 of 300 seeds | 20 s after the last fault, two of four replicas are 4.8 s behind on one shard. | A replay from the log first waited up to 200 ms for a head proof that it does not need. It held one of two replay slots meanwhile and ended a step behind, so it never returned to a small window and starved the other followers. | An active owner replays up to its committed version at once. |
| Rolling restart with `serving.copies=1` | A request fails with `UNAVAILABLE` while a shard moves. | The previous holder dropped the shard, and reported itself drained, before its peers had the new placement. The test had passed before an unrelated change shifted the timing. | A moved shard is kept for 1 s, and a drain waits for that. |
| `ScaleTest`, restart | The busiest replica handles 744 step messages/s at 250 nodes and 2,476 at 1,000. | Loading copies had no position in the relay tree, so all followed the owner or the first level. | They are the tree's last positions, and retry a starting parent for 2 s. |
| `ScaleTest`, steady | The dense shard's owner handles 908 head messages/s at 250 nodes and 3,668 at 1,000. | Every replica holds the dense shard and read its head twice a second. | Holders skip rounds beyond 256 holders: 1,013 messages/s at 1,000 nodes. A slow dense relay is then noticed after up to 2 s instead of 0.5 s. |
| `ScaleTest`, startup | A coordinator still answers head reads seconds after it stopped owning any shard. | Before the first trainer is assigned, 917 replicas each ask it for 257 heads, and each head cost two tasks on its control loop. | One task per request and loop. |
| `CatchUpTest`, 1.5 times the live bandwidth | An empty replica is still loading after 130 s. The test had passed on an earlier commit. | On the receiver's congested link every step response looked like a stall, and each retry repeated up to 1 MiB that was already in transit: up to 699 kB/s of steps for a live rate of 243 kB/s. | The request after a repeated stall asks for one step. Doing so after every change of source cost the children of a delayed relay a round trip, and 1.08 s in `RelayTest`. |

## Wrong guesses

- Giving loading copies a tree position fixed only the trainer's load (1,529 to 259 messages/s at 250 nodes). The busiest
  replica stayed at 753, because children left a parent that had not joined the stream yet.
- Making such a parent hold the poll for 250 ms was part of that attempt and did not help. It was replaced by retries in
  the child, which gave 279 messages/s over the same phase.
- The first convergence check required only readiness. A partitioned replica is ready while it loads, and any replica is
  ready within `serving.max_lag`, so the check both failed on healthy clusters and could pass with a starved follower. It
  now requires complete copies within 1.5 s for 4 s in a row.
- One digest failure was the test's error: a quarantine ended, and a copy moved, during the comparison. The comparison is
  repeated when the placement changes.
- A startup limit of 4 s, tried to shorten `ScaleTest`, failed at 1,000 nodes, where placements are at least 2 s apart.
  The original limit of 10 s is back.

## A resend buffer of one byte

Seeds 848, 902, 1977 and 2006 failed `BoundedRecovery`. Each drew steps of 3 KiB and a resend buffer of one byte, with which seed 848 trained 170 events/s, less than its traffic.
Adding 10 ms per event to the bound passed, but loosened it, so I rejected that. A minimum of 16 KiB passed all 2,048 seeds. No seed covers a worker that waits for each small batch any more.

Seed 848 later failed again. I suspected probations and read retries, but a trace showed no stall: the worker trained 335 events/s throughout, and no step was full.
Each batch of 3 events had a dense gradient of about 5 KB, so 16 KiB held three or four batches. Any minimum in bytes is too small for some network, so it is now eight dense gradients.

## The donor rate of seeds with disks

Their low `catch_up.donor_rate` is 256 KiB/s, not the 16 KiB/s of other seeds, at which a shard of 300 KB takes 18 s.
With 16 KiB/s, 46 of the first 48 such seeds passed. Seed 144 was not stable within 60 s, and seed 305 found no reachable copy of a shard at the required version.

A trace of the chunks explains seed 144. One trainer had the only copies of both shards, of 485 KB each with their optimizer state, and owed three standbys a copy: 89 s at 16 KiB/s.
It sent without a pause, no donor sent a chunk twice after the last fault, and the run passed with a longer timeout, 88 s after that fault. The rate therefore scales with the shards.

Seed 305 did not depend on the rate. The final check reads all IDs through every node at once, and the only holder of a shard refused one of those reads with `OVERLOADED`.
The calling replica reported that as `UNAVAILABLE`, and now passes the code on. With one read at a time the seed passed. The check still reads concurrently, so such a seed can still fail it.

## Message rates before steps were streamed

`ScaleTest`, when followers still polled with `FetchSteps`: messages per second and (kB/s), sent plus received, at the busiest node of
each role. All nodes were ready 1.1 s (250 nodes) and 2.3 s (1,000) after a restart of all. The idle window at 1,000 nodes includes one
placement version.

| Work | Role and call | Idle, 250 | Idle, 1,000 | Restart, 250 | Restart, 1,000 |
|---|---|--:|--:|--:|--:|
| Placement | replica, `Heartbeat` | 18 (0.6) | 18 (10.8) | 17 (7.6) | 17 (20.9) |
| Placement | trainer, `Heartbeat` | 42 (1.5) | 42 (11.7) | 42 (8.5) | 42 (21.9) |
| Placement | coordinator, `Heartbeat` | 1,698 (57.4) | 6,015 (10,349.7) | 1,585 (1,210.0) | 6,220 (10,346.9) |
| Relay trees | replica, `FetchSteps` | 110 (1.4) | 115 (3.9) | 133 (1.6) | 294 (2.8) |
| Relay trees | trainer, `FetchSteps` | 290 (3.8) | 290 (8.0) | 361 (4.4) | 531 (8.7) |
| Barriers | replica, `GetBarrier` | 4 (0.0) | 4 (0.1) | 4 (0.0) | 4 (0.1) |
| Barriers | ingest, `GetBarrier` | 235 (0.7) | 254 (4.3) | 220 (1.0) | 220 (3.7) |
| Barriers | ingest, `GetPartitionHeads` | 48 (0.1) | 479 (1.7) | 42 (0.1) | 210 (0.7) |
| Head reads | replica, `GetShardHeads` | 16 (0.1) | 13 (0.2) | 20 (0.2) | 42 (0.9) |
| Head reads | trainer, `GetShardHeads` | 908 (4.5) | 1,013 (15.8) | 795 (5.5) | 1,440 (26.5) |
| Catch-up | replica, `FetchSegments` | 0 | 0 | 19 (2.3) | 50 (2.6) |
| Catch-up | trainer, `FetchSegments` | 0 | 0 | 134 (484.6) | 479 (1,950.3) |
| Watermarks | trainer, `Push` | 587 (21.9) | 5,047 (237.4) | 602 (25.0) | 3,978 (185.9) |
