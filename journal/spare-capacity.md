# Spare capacity, and two detectors fewer

## A cascade

At the peak, one of four ingest nodes was warming up and another was paused. The two loaded survivors responded late and lost their partitions in turn,
which cost 9.5 s of acknowledgements. The limit of a third had counted only live slow nodes.

| Option | Result |
|---|---|
| Ignore lateness while any peer is out | Not built. One absent replica of sixty would disable the detector. |
| Apply the reduced limit to every symptom | Not built. A node without storage would keep its logs. |
| **Absent and unprepared members use up the third, and blocked nodes are exempt** | Chosen. In the simulator the late node lost its work in all three combinations before, and keeps it now. |

The price is that a role of up to five nodes tolerates a slow one for as long as a member is missing or warming up.

## Broken links

A trainer that two of its four observers could not reach lost its shards after 1.72 s. I first halved the limit for every link, to 740 ms. A preload's log has a single healthy link
that waited 920 ms, and three retransmissions take 1.4 s, so only two broken links get the shorter limit. Ten minutes of equal loss, delay or throttling mark no node in three seeds.

## Storage nodes

Clients ended 715 marks of storage nodes in one run at 2M events/s, and 2,302 in a preload. Another mark displaced 527 and 2,139 of them, and each rolled over the node's ledgers.
From their durations, at least 460 and 1,764 followed under 10 s of lateness. Two clients that I compared mostly agreed, so the lateness was probably real, but brief.

One score per node replaces two windows of samples and their probations. Avoiding a node is free, and still starts after 1.5 s. A rollover waits for 10 s, unless two of the ledger's
three nodes are late. The count of pending requests would need less code than response times, but a checkpoint's requests would make healthy nodes outliers. In the failure run at 2M events/s, no ledger left a node.

## ZooKeeper servers

The coordinators' own probes and their znode of reports are gone; nodes read the placement's verdict. A leader resigns after 2.5 s, which outlasts the probation for a single stall.
Storage nodes and commands get no placements, so they leave only a server that stalls. Takeover times with a slow coordinator were not measured again.

## Size

Lines of whole source files, against the release before the probes. **The aim of a smaller total is missed.**

| Files | Before | Now |
|---|--:|--:|
| `DelayMeter`, `SlowNodeDetector`, `WriterQuarantine`, `PeerHealth`, `Reachability`, `TcpStatistics`, `CoordinatorHealthMonitor`, `SlowCoordinators` | 786 | |
| `FailureDetector`, `ProbeEvidence`, `PeerProber`, `ObserverGraph`, `SlowNodeTracker`, `FailureReason` | | 729 |
| `DiskSampler`, for the trainers' new disks | | 44 |
| `BookieHealthMonitor`, and `SlowBookieDetector` or `BookieLatencies` | 220 | 245 |
| `LivenessTracker` | 192 | 208 |
| Total | 1,198 | 1,226 |

Their callers in the controller, the transport and the ZooKeeper client grew by another 95 lines.
A second reading found no dead branch or duplicate of any size. A smaller total needs the removal of whole signals: about 65 lines for disks, 35 for
storage stalls, 35 for broken links and 30 for packet loss.

## What remains

A saturated trainer can leave probes without a response for 260 to 620 ms while its own probes succeed. That counts as unresponsive, which the limit exempts:
one preload marked trainers 19 times in 17 s.
