# Failure detection and placement

## Problem

Every node must learn about a failed writer in about 1 s, also when the acting controller was on the same machine. The
placement of 1,000 nodes and 256 shards must fit ZooKeeper's 1 MB limit, and every node downloads every version.

Times are simulated unless stated otherwise. The figures are printed by `mvn -pl modules/controller -am verify`.

## Detection

Nodes send heartbeats to all three controllers, so a successor already knows who is alive. The acting controller holds
each response until the node's next heartbeat or the next placement. A placement therefore arrives after one network
delay instead of up to one heartbeat interval (357 ms for a replica), without a second kind of call.

| Paused | Until every node knows the new owners (one seed) |
|---|---|
| A trainer | 904 ms |
| A trainer and the acting controller | 1,143 ms |

The first design let a controller take over when the acting one was silent. It was dropped before it was built: two
controllers with a broken link would alternate, and a controller that reaches only its peers would never be replaced.
Instead the nodes vote, by reporting that no acting controller has answered them for 700 ms.

A controller that hears a minority cannot tell its own isolation from a mass failure, and changes nothing for 5 s. That
is the cost when more than half of the coordinators, ingest nodes and trainers really fail together.

A wrong guess: counting the startup grace from the controller's start seemed sufficient. When the other nodes returned
30 s later, one every 600 ms, the controller moved shards away from the nodes that were still starting. The grace now
starts when a majority is back (`movesNoCopyWhenNodesReturnOneByOneAfterLongOutage`).

## Size

1,001 nodes with 53-character host names, 256 shards, and a random half of the copies loaded:

| `serving.copies` | Protobuf with lists of names | Bitmaps over the members, then gzip |
|---|---|---|
| 8 | 585,110 B | 42,877 B |
| 0 (every replica holds every shard) | 20,763,611 B | 56,046 B |

The stored bytes are also the transmitted bytes, so a version is encoded once. Median CPU time at 1,000 nodes with short
names, from a throwaway driver on a loaded 32-core machine: 14 ms to plan, 4 ms to encode and 2 ms to decode with 8
copies; 30, 10 and 12 ms with full replicas.

## Versions during a restart of all 1,000 nodes

| Rule | Versions | Bytes received by one node |
|---|---|---|
| Every change of a writer is urgent; one chain of owner exchanges per version | 41 | 1,739,065 |
| Only the loss of a node is urgent; one chain per four trainers | 4 | 141,833 |

The two changes were measured only together. Other versions are 2 ms per member apart, and at least 100 ms. No shard
copy moves with the second rule. Ownership does, because a standby that has loaded replaces an owner that has not.

## Moves

A trainer's move has no stored state: a third trainer on a shard means that one of the first two is leaving. Replicas do
need state, because a silent replica keeps its share for 20 s and a replica that changes its group briefly holds shards
for two groups. Growing from 7 to 8 trainers loads 4 of 32 sparse copies, which is the minimum.

A wrong guess: when every trainer was draining, all were treated as not draining. A trainer that had already finished
draining then received half of the shards again. Now only the trainers that still have work keep it.
