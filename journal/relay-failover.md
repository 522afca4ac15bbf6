# Relays that survive a rack

## Problem

At the peak, ten paused replicas with consecutive names delayed the other 50 by 3.1 s, and by 2.2 s when they resumed. Reading the code gave four causes:

- A follower learned of a delay only from the owner's head, which it reads twice a second, and then waited 200 ms.
- A shard's first level was consecutive too, and was the only fallback. The follower tried those relays one by one.
- The owner admitted two followers from outside the tree, and nobody else could find those two.
- A follower returned to its parent after 3 s, whatever the parent's state.

## Options

| Detecting a late source | Outcome |
|---|---|
| Read the head more often | Not built. Twenty reads a second from 60 replicas are 1,200 calls per owner. |
| Announcements from a second parent, as in Plumtree | Not built. By estimate 40% more packets, and it fails when the whole first level is gone. |
| A fixed timeout on silence | Not built. It misses a relay that delivers steadily at half the rate, and expires all the time at low event rates. |
| **A deadline that each step extends by the advance of its shard clock** | No message without a fault. The timeout is four mean step intervals, and at least 40 ms. |

An expired deadline cannot tell a late relay from a stalled owner, so it changes nothing by itself. It starts a long poll at up to six other
sources, and the follower moves only to one that has a step 50 ms before it. A wrong suspicion costs those six calls. A stall of a relay
under about 90 ms moves nobody, and a longer one costs its children a round trip and the steps in transit.

With the whole first level gone, only the owner is ahead. Four replicas of the second level may poll and follow it, and each other follower polls three of those.
The repair then takes one deadline and two comparisons, and the owner has at most 14 followers.

## Results

`RackFailureTest`: 60 simulated replicas, a round trip of 2 to 3 ms, one seed. The table has the longest time from sending a batch to its visibility on all 50
healthy replicas, in ms; without a fault it is 20.

| Ten replicas | Before | Now | Now, on their return |
|---|--:|--:|--:|
| Consecutive names, paused | 2,357 | 95 | 22 |
| The first level, killed | Too many followers called the owner | 25 | 25 |
| The first level, paused or cut off, without a controller | Past `serving.max_lag` | 179 | 24 |
| The first level sends 400 ms late | 1,272 | 179 | 24 |
| The first level receives at half the rate | Past `serving.max_lag` | 135 | 29 |
| The first level runs 100 of every 500 ms | 418 | 151 | 24 |

The first version returned to a parent after one successful probe. A relay that runs a fifth of the time passed it often: visibility reached 138 ms
again during the fault, and 51 ms just after it. With four probes 110 ms apart those were 21 and 24 ms.

A new placement shifts every position, so a parent can become the child of its child. Steps therefore carry their relay path, and a follower
rejects a preferred source whose path contains it. A cycle that still forms goes silent, and is repaired like any other delay.

## A busy follower

In a preload, all replicas together changed 400 sources per second. One replica's log has a shard that left its owner 600 ms after it had moved there, having
advanced by one step. A loop that applies large steps of many shards misses the 50 ms with any source, and each change discards the steps in transit.

The comparison now runs a timer every 10 ms, and starts again when one is over 20 ms late, up to 16 times. Abandoning it was rejected, because the next
head is up to 500 ms away. Without the limit, a busy replica could stay behind a slow relay for good. `ShardFollowerTest` covers a throttled follower; the gain
in a preload was not measured.

## A hedge during the comparison

The 50 ms of the comparison protect the tree from needless changes, but the follower need not be stale meanwhile. It now polls the first source that is ahead for the steps
themselves, and skips them when its stream delivers them. The comparison uses the stream's version, so streams change as before. In `RackFailureTest`, one paused relay
delays visibility on the others to 45 ms; the earlier paused racks had 95. No run on many machines has measured it.

A hedge doubles what a replica receives, so it lasts at most 150 ms, and none starts after a change that has not helped. The deadline of 40 ms remains: a shorter one
would also expire at every slow commit, with six calls from each replica. Two permanent parents would remove it, at twice the relay's bytes, and were not built.

## Not changed

The owner still throttles when over a quarter of its replicas are far behind, which ten of 60 are not. [fan-out.md](fan-out.md) has the preload that failed with
a threshold of one half. A replica that was away for longer than the windows hold still replays through the owner, without a rate limit.
