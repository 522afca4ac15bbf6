# Slow storage nodes and coordinators

## The problem

An append waits for two of three copies, and a ZooKeeper write for two of three servers, so I expected one slow node to be hidden
nearly everywhere, and the storage nodes to be the gap. The measurement showed the opposite: release 0.1.0 hides a slow storage
node fairly well, and a slow coordinator not at all. Its clients left only a server that stalled for 200 ms.

## Method

`scripts/benchmarks/slow-storage.sh`: 3 coordinators, 4 storage nodes, 6 clients that each append 20 kB every 10 ms and roll over
at 8 MiB, and one log that changes its writer about ten times a second with four appends in flight. The figures are for the 12 s
that begin 3 s after the fault; a p99 of takeovers is therefore about the second slowest. Both versions ran at the same time, three
times, with their data on tmpfs and a raised priority. The machine's load average was 70 to 160 on 32 cores, and the high end of
most ranges is one run in which the figures without a fault had doubled too. On the shared disk at normal priority, the noise was
ten times the signal.

The kernel had no `netem`, so the script routes a node's packets through a TUN device; TCP sees real loss. The slow disk is `strace`
delaying each fsync, which also slows the node's other system calls. That probably explains the coordinators' disk rows.

| Slow node | Fault | Takeover p99, 0.1.0 | Now | Read p99, 0.1.0 | Now |
|---|---|---|---|---|---|
| None | | 60-218 | 50-198 | 19-74 | 16-57 |
| Storage | CPU | 108-143 | 54-141 | 27-38 | 25-42 |
| Storage | Delay | 92-132 | 47-60 | 31-48 | 20-30 |
| Storage | Loss | 62-80 | 58-65 | 26-34 | 22-32 |
| Storage | Disk | 64-70 | **68-167** | 26-39 | 25-29 |
| Leader | CPU | 247-461 | 54-170 | 93-157 | 18-47 |
| Leader | Delay | 2,157-2,176 | 58-105 | 540-668 | 23-25 |
| Leader | Loss | 96-130 | **79-270** | 73-172 | 36-183 |
| Leader | Disk | 129-622 | 78-822 | 62-166 | 30-80 |
| Follower | CPU | 249-467 | 66-190 | 97-191 | 24-67 |
| Follower | Delay | 2,000-2,312 | 58-175 | 525-715 | 21-64 |
| Follower | Loss | 231-350 | **170-238** | 99-143 | 23-96 |
| Follower | Disk | 56-443 | 120-381 | 22-128 | 37-99 |

Append p99 was 4-22 ms without a fault and 5-21 ms with one, in both versions, and no operation failed. With only three storage
nodes, which leaves nowhere to move, a slow disk or delay doubled append p99 in both versions (one run each).

Misses: loss on a coordinator is detected after more than 3 s, and in a fourth run the leader's resignation fell into the window
(p99 696 ms). A takeover near 165 ms in two runs with a slow storage disk is unexplained; release 0.1.0 had one of 197 ms in a fourth run.

## Storage nodes

| Signal | Result |
|---|---|
| Read probes alone | They never touch the disk. |
| A probe that writes | Rejected: an fsync per client and bookie several times a second, and foreign ledgers on a shared BookKeeper. |
| Appends and probes in one comparison | Rejected: idle bookies answer probes quickly, so equally slow disks would all look like outliers. |
| Appends and probes compared separately | **Chosen.** |

A bookie without appends cannot show that its disk is still slow, so it gets a trial after its probation. The quorum hides the trial.

Recovery used to read one entry at a time from one bookie, and needs two to deny the last. It now reads eight from all three. The
median takeover without a fault fell from about 47 to 39 ms, together with the removal of one metadata read; I did not separate the two.
The remaining four ZooKeeper writes each guard a race (see [log-takeover.md](log-takeover.md)).

## Coordinators

| Option | Result |
|---|---|
| Each client probes every server | Rejected: the load grows with the cluster, and it cannot move the leader, through which every write passes. |
| A coordinator judges itself | Rejected: it cannot tell its own slowness from everyone's. |
| A slow server leaves the ensemble | Rejected: the next failure would stop it. |
| Coordinators probe each other, and a majority decides | **Chosen.** Clients read the verdict with their existing probe. |

With 2% loss the median probe is normal, so a peer's delay is its third slowest probe of 3 s. At 50 probes a second that needs
about 4 s. A higher rate would cost a noticeable part of a coordinator's core, most of all when it is starved, and a lower rank would
let two collector pauses cause an election.

Both detectors were [replaced later](spare-capacity.md). The benchmark runs no controller, so it no longer has the coordinators' cases.

## Median takeovers

In the three runs of the first table, the median takeover took 33 to 112 ms without a fault. With a slow storage node it took 39 to 76 ms at a fifth of the CPU,
31 to 42 ms with 100 ms of delay, 36 to 40 ms with 2% loss, and 36 to 38 ms with 100 ms per fsync.
