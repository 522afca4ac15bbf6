# Finding slow nodes

## Problem

In release 0.1.0 a trainer with under one of its four cores kept its shard, and 79% of the freshness samples exceeded 30 s. Every
failure detector asked only whether a node responds.

## Options

| Signal | Result |
|---|---|
| A fixed limit on a node's latency | Not built: it moves work when all nodes are overloaded, and needs tuning per kind of machine. |
| Each caller times each callee | Used for [storage nodes](slow-storage.md), which send no heartbeat. Elsewhere a slow caller would accuse everyone. |
| **Each node measures the delay that it adds, and the controller compares the nodes of a role** | Chosen. One number in the heartbeat covers CPU, delay and loss. |

## Wrong guesses

- **That timer lateness measures the CPU.** It also grows with the loop's queue. Two overloaded trainers in the simulation passed their work
  back and forth, because the one without work always looked healthy. Lateness is now capped at the delay of 8 ms of work, and a node is
  compared with the upper quartiles of the working peers.
- **That the share of retransmitted segments measures loss.** On VMs with a tunnel, its segments dilute the share. The signal became
  retransmissions per second.
- **That every retransmission is a loss.** At the peak, each ingest node retransmitted 1,600 to 2,500 segments in six minutes, of which 82 to 98% were reported
  as duplicates: tail loss probes on a busy machine. Four three-core ingest nodes then took turns as the slow one, six times in 53 s, and acknowledgement p99 was
  172 ms. Duplicates are now subtracted. The next run also had four-core ingest nodes and two appends in flight instead of four, so
  the gain of each change by itself is unknown.
- **That one quarantine among two nodes is enough.** While one of two ingest nodes was on probation, 100 ms of delay on the other raised
  acknowledgements to 7 s. An outlier now replaces a node that has been healthy for a fifth of its probation.
- **That latency-aware routing unloads a slow replica.** One whose host withheld 2.2 of 4 cores still spent 0.55 cores on scoring. Clients now skip a replica that
  the controller marks. Its freshness p99 was 103 ms in a run before and 120 ms in one after, against about 50 ms on the others, so no gain in freshness is shown.

## What the simulation found

Slow links and CPUs exposed four livelocks: a donor's reservation that a slow receiver never used (seed 58), a leaked fallback
slot on an owner (333), a push stream that delivered in one direction only (986), and a pull that failed as a whole because one of
its shards lagged (2335). A mass restart also made followers leave sources that had merely not received the placement yet. Waiting 50 ms before a new
copy's first stream cut the busiest replica from 551 to 34 messages a second.

Two controllers that each had themselves on probation passed the role back and forth (seed 651), so a controller now resigns only while it is an outlier.

## On separate machines

[Performance on a cluster](performance-cluster.md#slow-machines) has the second run. The first, with two ingest nodes, passed
its audit but could not be judged: the hosts slowed one ingest node, one replica and one load generator throughout. That generator alone had a scoring p99 of
257 ms, against 16 to 23 on the other nine. Starving the only healthy ingest node took acknowledgement p99 to 1.8 s, and it stayed near 200 ms. The second run replaced that generator and added two ingest nodes.

## What remains

- A preload saturates the replicas unevenly, through page faults. Up to a quarter of them are then marked, and ingest partitions move a few times, until the load falls.
- With a billion rows, [the return of work to a trainer](active-set.md#a-billion-rows-on-separate-machines) twice delayed freshness by seconds.
- A replica with 2% loss sends few packets, so its signal is near the limit, and its children were late for 4 s.
- Just after both trainers of a heavily loaded machine had restarted, one detection in five took 7 s.
