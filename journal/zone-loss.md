# The write path when a zone is lost

**Problem.** At the peak, a silent cut of the zone with ZooKeeper's leader and the controller held acknowledgements for 5.3 s. A slow ingest node later held them for 29 s, and the verdict named
under-replicated ledgers for 7 minutes. The bound is 3 s. The local runs below have 18 processes in three zones, with default timeouts and a cut by packet filter,
on 14 shared cores at a load average of 40 to 240. Each figure is from one run.

## The phases

Seconds after the cut, from the logs. The full-size run is of commit 3d71592c, and its cut, whose time is inferred from the first suspicion, spared the controller.

| | Quorum | Placement without the zone | Last new leader | Longest acknowledgement |
|---|--:|--:|--:|--:|
| Full size, before | 1.0 | 1.5 | 2.1 | 2.7 |
| Local, 50,000 events/s, before | 1.3 | 1.7 | 2.0 | 2.2 |
| Local, 150,000 events/s, before | 1.2 | 1.7 | 2.4 | 2.8 |
| The same, after | 1.2 | 1.5 | 1.8 | 2.0 |

The dead storage nodes cost a takeover nothing by themselves: its recovery and its new ledger need only the other two. An append waits for neither the election nor an ensemble change.

| Wait | Seconds | Change |
|---|--:|---|
| The followers' timeout | 0.6 | None |
| A vote reaches a peer that still follows the lost leader, and is ignored. Seen in two of three elections. | 0.2 to 0.4 | The first repetition follows after 25 ms. |
| ZooKeeper waits for a better vote | 0.2 | None: it is a compile-time constant. |
| The follower connects before the leader listens | 0.1 | None. ZooKeeper makes five attempts, so a shorter delay would fail on a loaded machine. |
| A client keeps its session on the lost server until another session works, and then opens a third. At full size, that happened up to 0.2 s after the quorum. | 0.2 to 0.35 | It leaves the session once most servers refuse connections, and does not back off for the first 2 s. |
| The first placement was computed before every node was suspected, so a second follows | 0.03 to 0.18 | None |

Followers could leave the leader when the failure detector suspects it, which would save 0.35 s. That was not built: a controller evaluates nothing while its write is pending,
and an election after each pause of 250 ms would delay real failovers. The target of 1.5 s probably needs it.

## Cuts between ingest nodes

A tester, a model, saw acknowledgements of 3.7 and 5.2 s, and the [confirmation of new leaders](swipe-order.md) was suspected. In `IngestLinkCutTest`, every batch through a node that keeps its work is acknowledged
within 1.94 s of the cut, which is the detector's time. The tester's client chose a random node for each attempt of 0.7 s, including the one that was cut off, which fits those tails.
A new leader does wait for every other partition's leader. Without that it could not know the times in their logs, so this stays.

## A slow ingest node

One of two remaining ingest nodes had its link limited to 60% of its output for 27 s, at 150,000 events/s. It kept its partitions in both runs, so batches must wait for about 11 s.

| | Before | With the [three fixes](bugs/slow-ingest-node-in-two-zones.md) |
|---|--:|--:|
| Longest acknowledgement, s | 25.9 | 13.6 |
| The node's highest input, from 2.7 MB/s | 11.7 | 8.1 |
| Ledgers that it could not create | At least 4 | 0 |

The Java client's budget still counts batches: a burst of 1,000 per client. A budget in bytes was not built, because a bulk loader under backpressure would have too few retries for its timeout.
A ledger in two zones still [waits for all three copies](ledgers-in-zones.md).

## Repair

I expected the copy of single entries to be bound by the round trip. At the peak it is not: a ledger of 128 MiB took 4 to 5 s, near the limit of 32 MiB/s, so 350 ledgers on five nodes take about 5 minutes.
With smaller entries it is. Rounds of up to 16 entries or 1 MiB, which shrink to one entry when they take over 20 ms, raised a local repair from 433 to 994 entries/s.

Locally, [dead connections](bugs/storage-connections-after-a-cut.md) kept producing incomplete ledgers. With both changes the verdict's ledgers cleared 25 s after the zone's start instead of 61 s.

At full size, acknowledgements took up to 1.3 s while copies were made, and the repair has no signal of a target's saturated disk. Why the count of ledgers once stood still for 3 minutes is unknown.

Freshness in that run reached 7 s while the cut's backlog was applied. Replicas then had 3.5 of 4 cores busy, and the remaining trainers averaged 2.1 to 3.1 over the run. It reached 6 s again as the restarted ingest nodes
took partitions and a trainer was marked as slow. No cause was found on the storage nodes.
