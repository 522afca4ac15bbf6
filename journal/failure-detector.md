# One failure detector

## Problem

A failed writer kept its work for the heartbeat timeout of 1 s. A slow one was found by its self-reported delay, and a cut-off one by
a third mechanism. In five minutes of a preload on 4-core VMs without any fault, the second marked nodes about ten times, at 22 to 46 ms,
and the third declared two trainers cut off. Those discarded their tables, which can now have 50 GB per shard.

## Options

| Signal | Result |
|---|---|
| Lateness of pushes, steps and event messages | Not built. In that preload a healthy loop was busy for 100 to 300 ms per step, and single commits took 2.5 s. No limit near 250 ms separates that from a pause. A node without work also sends nothing that shows its recovery. |
| Faster heartbeats | Not built. Their cost concentrates on three coordinators, and they do not cross the links between writers. |
| **Probes by up to four peers, to which the I/O threads respond** | Chosen. They share the data path's machines, links and receiving threads, but not its queues. |

One probe is in flight per link, so a lost packet should cost TCP's 200 ms, which the 100 ms stalls of a shared host do not reach. Waits are counted
in the observer's own ticks, which gives Lifeguard's local health without further code. As in Rapid, most observers must agree.

Storage and disks are outside the probes. A storage stall is now the time without any successful append, and no longer the age of the oldest.
For disks, the owner's waiting time was rejected as the only signal: the slowest of equal saturated disks throttles the workers, so it does all of the waiting.
Busy time per operation is compared too.

A suspected trainer only exchanges roles with its standbys, and an absent one stays assigned for `controller.replica_grace`. The price is
that its shards have one trainer's copy for those 20 s.

## The first half of a takeover

| Stage | Before | Now | Floor |
|---|---|---|---|
| Fault to suspicion | 857 to 1,000 ms | 220 to 240 ms; up to 20 ms and a round trip after a connection closes | The longest harmless stall; half a round trip after a close |
| Report to the controllers | | Half a round trip | The same |
| Evaluation | Up to 50 ms of polling | 20 µs per member, to batch reports | 0 |
| Spacing of placements | Up to 12 ms, or 250 ms at 1,000 nodes | 0 | 0 |
| Compare-and-set | One ZooKeeper write | The same | Two round trips and an fsync |
| Delivery | Half a round trip, but up to a heartbeat interval for a second version or a new controller | Half a round trip | The same |

From the suspicion, that is the floor of three round trips and an fsync, or four when the controller's session is on a ZooKeeper follower.

| Fault | Simulator, until every node has the placement | Real processes, until the controller's decision |
|---|--:|--:|
| Kill | 16 to 44 ms | 201 ms |
| Pause | 224 to 241 ms | 248 and 243 ms |
| Isolation | 223 to 241 ms | |
| 20 ms of CPU in every 100 | 265 to 308 ms | 555 ms, with the start of the throttling script |
| 100 ms of delay | 265 to 283 ms; before, 988 to 1,434 | |
| 2% loss | 0.9 to 2.2 s; before, 1.1 to 17 | |

The first column is `FailureDetectorTest`: ten seeds at a round trip of 2 ms. With `-Dseeds=2 -Dseconds=600`, equal loss, delay or throttling
on all nodes marked none. The second is one local run at 300,000 events/s, on 32 shared cores at a load near 35. It marked no other node, also in its
preload of 5 million rows. The paused trainer's shards had new owners after 394 to 426 ms. The killed trainer's probes waited nine ticks before they failed,
probably because the kernel frees a process's memory before it closes its sockets.

### The number of losses

Losses arrive at random, so the time to detect 2% has a tail. In 24 seeds, 23 took 855 to 2,227 ms and one took 3,826 ms, which misses the limit of 3 s.

| `MIN_LOSS_COUNT` | Median of 400 seeds | Over 3 s | Marks in 1,000 onsets of equal loss | Marks in 100 runs with a 200 ms pause of two nodes | The same, with two pauses of one node |
|--:|--:|--:|--:|--:|--:|
| **5** | 1,428 ms | 3 | 0 | 0 | 45 |
| 4 | 1,190 ms | 1, at 3,423 ms | 0 | 3 | 100 |
| 3 | 1,007 ms | 0 | 1 | | |

It stays at 5: only 3 meets the limit in every seed, and both lower values mark healthy nodes.

## Wrong guesses

- **That a suspicion could start at 200 ms, and that every wait counts as lateness.** With 2% loss on all nodes, each retransmission caused extra
  heartbeats, and a replica was marked within ten minutes. The limit is now 220 ms, and waits as long as a retransmission count only as losses.
- **That placements were already pushed.** Only the acting controller held responses, and each only once per heartbeat. A failover together with the
  controller took 297 ms, and ten paused replicas 383 ms. Every controller now holds a response, and a node renews it after each placement. Both are under 250 ms.
- **That idle probes could have a fixed period.** An intermittently throttled trainer got its work back; 440 ms is nearly three of its 150 ms periods. A random period fixed that.
- **That the code would shrink.** The change added about 1,090 lines of source and removed 770, and five classes became six. The additions include
  the disk signal and the rules for returning work.

## What remains

- Loss was not tried on real sockets, nor the disk signal on a real slow disk. The probes' CPU time, 200 calls a second per node, was not measured.
- Storage nodes send no heartbeats, so their clients still time them. See [spare-capacity.md](spare-capacity.md).

## At the peak

Two runs on 350 cores; both audits passed. Before the detector, a killed trainer cost 2.0 s of freshness, a slow one 1.6 s, and a killed ingest node 1.4 s of
acknowledgements. Those figures are from other machines.

The first run had 110 s without a fault, whose median second had a p99 of 102 ms for freshness, 32 ms for acknowledgements and 24 ms for scoring. A bug in my script then ran all of its
pauses and kills at once, on every coordinator and ingest node. Acknowledgements were normal again after 63 s. Its partitions were on time:

| Cut off | Worst second, s |
|---|---|
| A trainer | Freshness 2.0, 1.9 |
| An ingest node | Acknowledgement 0.56, 0.46 |
| A storage node | Freshness 0.17, 0.14, 0.95 |
| A coordinator | Freshness 0.17, 0.13, 0.14 |
| Ten replicas | Freshness 0.17, 0.25, 0.27 |

- **A trainer's shard had a new owner 0.1 s after the detection, but freshness equaled the pull timeout.** Pulls are hedged after one tick, which is about their mean, so I inferred an empty
  hedge budget. A refused hedge is now retried, and needs no budget once the peer is slow. One of the second run's six cut-offs and pauses still took 2.0 s, so a cause remains.
- **Without a fault, scoring once collapsed for 10 s** on all replicas, while they changed 500 sources per second. I do not know the trigger. Each late stream could probe its sources 25 times per second,
  which adds load to a saturated replica, so probes are now limited. The second run had a stricter form of that limit, which failed `RackFailureTest`, and no collapse.
- **A preload causes 400 changes of source per second,** because every replica is late. It took 116 and 132 s, against 88 s in release 0.1.0 on 474 cores. This is not fixed.

The [second run](performance-cluster.md#failures-at-peak) had one cascade. After an ingest node was paused, the probes of two others became late, presumably from its load and the clients' retries, and each lost its partitions in turn.
[The limit on slow nodes](spare-capacity.md) now prevents that. Apart from that and five replicas before the load, the log of one coordinator has no node that was marked without a fault.
