# Placement and routing by zone

## Problem

Nothing knew about zones. With nodes in three of them, about a third of the owners shared a zone with their standby, every serving
group spanned all zones, and two thirds of each relay tree's streams crossed a zone boundary. Steps are most of a large cluster's bytes.

## Relay trees

| Option | Crossings per step, 60 replicas | Notes |
|---|---|---|
| One tree over all replicas, as before | About 40 | Two levels. |
| A wide first level in the owner's zone, and one gateway in each other zone | 2 | Not built. The slowest replica is in a remote zone either way, and each failover would reshape two zones' trees. |
| One gateway in every zone (chosen) | 2 | Three levels for 20 replicas at a fanout of 8. A new owner changes only the gateways' streams, and another zone's loss changes none. |
| The gateway in the standby's zone follows the standby | 1 | Not built. It adds a hop, and makes scoring depend on the standby's loop. |

One stalled gateway now delays a whole zone. Its followers therefore also have the other zones' gateways as sources, which they
reach in one change of source instead of waiting for a backup relay's change first. With all three gateways paused and no controller,
`ZoneTrafficTest` keeps the other replicas within 200 ms of their normal freshness, the limit of the single tree.

## Bytes

`ZoneTrafficTest` sends the same 12,000 skewed events to 6 trainers and 60 replicas with and without `node.zone`, and counts the simulated
network's bytes between nodes whose indexes differ modulo 3. Storage is computed as two copies of each committed byte.

| Traffic | Without zones | With zones | Cause |
|---|---|---|---|
| Steps | 46.8 MB | 3.4 MB | Gateways. The rest includes the standby's stream. |
| Pulls | 1.0 MB | 0.5 MB | The standby serves the workers of its zone. |
| Gradients, storage and the rest | 4.3 MB | 4.5 MB | Unchanged by design |
| Total | 52.1 MB | 8.4 MB | |

The gain falls with the number of replicas: with one in each zone, steps cross as often as before.

## Serving groups

Groups are formed inside each zone that holds a copy. With two copies and three zones, the third zone could stay idle, or be split so that
no shard has both copies in it. It joins the first zone's group whole instead, which wastes no memory and needs no constraint per shard. When the zones are
too small for that, groups ignore zones, and the verdict names the shards that one zone's loss would take.

## Failure detector

A node is unresponsive when three of its four observers say so. A lost zone's observers keep their last, healthy reports until they time out, so two of them
would hide a failure for 1 s, or 2.5 s for a replica. Three observers in a zone that is cut off would accuse a healthy node. Spreading the
observers 1, 2 and 1 over the own and the other zones excludes both. No limit had to change: blocking symptoms already move work beyond the third that a role spares.

In `ZoneLossTest`, with two seeds, the longest acknowledgement was 259 ms and the longest time to visibility 283 ms, and no survivor became slow. The simulator's metadata
store has no election, so a real loss of ZooKeeper's leader takes longer.

Two runs of real processes lost the controller's zone for 30 s, at 2,000 events/s and 100 scores/s from a client that preferred that zone. The machine had 5 to 10 runnable
threads per core, so the tails are upper bounds. No call failed, and no survivor became slow.

| Fault | New controller | Longest acknowledgement | Worst freshness | Scoring p99 of the worst 10 s |
|---|---|---|---|---|
| SIGKILL, with ZooKeeper's leader | 0.85 s | 1.26 s | 1.17 s | 46 ms |
| SIGSTOP, with `serving.copies = 3` | 0.55 s | 0.82 s | 0.96 s | 54 ms, with the generator 26 ms late |

## Client

Comparing costs alone does not work: the latency estimate of an unused replica decays to zero, so each of 40 remote replicas would attract about one call per second.
A read therefore leaves its zone only above an estimate of 20 ms. A call has at most three pending attempts, and all three in a zone
without power would wait for the timeout of 5 s, so the third avoids the zone of the first two.

## A wrong guess

Balancing owners over zones by exchanges with their standbys was not enough. With 3 shards on 9 trainers, one zone had no copy to promote,
so copies are balanced over zones too.
