# The cost of an idle cluster

## The problem and the method

The goal for an idle `tuvalu up` cluster was 0.4 cores and 100 kB/s of writes. **Both are missed.** Writes are a third of those of
release 0.1.0. CPU time is no lower: fewer heartbeats save on the storage nodes, and the coordinators' health checks add more.

CPU time is the sum of `/proc/PID/task/*/schedstat` over the 13 nodes, and writes are the `write_bytes` of `/proc/PID/io`. The cluster
had 12 shared cores of a 32-core machine whose load average was 30 to 140. That alone moves the total by about 0.3 cores.

Each row is one cluster, in three periods of 10 s that begin 50 s after it was ready:

| Version | Cores | Of coordinators | Of storage nodes | Coordinators' kB/s | Storage nodes' kB/s |
|---|--:|--:|--:|--:|--:|
| 0.1.0 | 1.47-1.68 | 0.37-0.43 | 0.46-0.60 | 423-509 | 1,269-1,313 |
| With the two chosen changes | 1.74-1.90 | 0.81-0.83 | 0.31-0.40 | 260-369 | 224-290 |
| The same, with `log.ledger_max_age=1h` | 1.49-1.61 | 0.64-0.71 | 0.23-0.33 | 247-270 | 215-230 |

The load average was near 100 for the second row and near 50 for the others, so their CPU figures are not comparable in detail.

## Options

The first four were switched on alternately in one running cluster, each alone, three times for 8 s.

| Option | Measure | Without | With | Decision |
|---|---|---|---|---|
| The disk counter confirms its own last write with a plain read | Coordinators' kB/s | 442, 437, 357 | 349, 297, 294 | **Chosen.** A linearizable read is a synced transaction. Any other value or a failure still causes one, and the interval is unchanged. |
| Request free space every 2 s instead of 250 ms | Storage nodes' cores | 0.37, 0.31, 0.32 | 0.22, 0.25, 0.20 | **Chosen** for a node with 16 GiB of spare space. The interval shrinks with the space, to 250 ms below 4 GiB. |
| Watch the reports about slow coordinators instead of reading them | Coordinators' cores | 0.87, 0.65, 0.72 | 0.65, 0.69, 0.66 | Rejected: the gain is within the noise, and a watch adds state to session replacement. |
| Coordinators probe each other every 200 ms instead of 20 ms | Coordinators' cores | 0.87, 0.65, 0.72 | 0.50, 0.54, 0.45 | Rejected: 15 probes in 3 s cannot detect packet loss, and a coordinator has no signal that the cluster is idle. |
| No rollover of a ledger that holds only heartbeats | See the third row above | | | Not built. It saves about 100 kB/s. Such a ledger would keep entry logs live for longer, and I did not establish that deleted rows would still leave the disks in time. |

I expected ZooKeeper's writes to halve with the disk counter's transactions. They fell by a quarter.

## What remains

By thread name, in two periods of the second row:

| Work | Cores |
|---|--:|
| ZooKeeper's request threads and the coordinators' probes, 300 a second | 0.48 |
| JIT compilation, still running a minute after the start | 0.30 |
| Coordinators' control loops and transport, which handle the nodes' heartbeats | 0.14 |
| Data and control loops of the other roles | 0.22 |
| Storage nodes' network and read threads | 0.11 |
| Threads below 0.03 each | 0.50 |

The disk counters of seven servers make 14 transactions a second. At one 4 kB page on three coordinators that is 170 kB/s, so the goal for
writes needs a counter that pauses while a disk receives only heartbeats. That changes the guard against old disks, because
heartbeats are acknowledged entries too.

## With one failure detector

The coordinators no longer probe each other's ZooKeeper servers. **Both goals are still missed.** One cluster per version ran on an otherwise idle
32-core VM, with three periods of 10 s that began 60 s after `tuvalu up`. CPU time is `utime + stime` of `/proc/PID/stat`.

| Version | Cores | Written kB/s |
|---|---|---|
| `ba62654` | 0.93, 0.86, 0.89 | 493, 492, 557 |
| `b18306a` | 1.47, 1.40, 1.26 | 460, 489, 515 |

On a busy machine, `23a8a33` used 1.07 cores and was scheduled 9,600 times per second, over 60 s that began four minutes after the start:

| Threads | Cores | Wake-ups per second |
|---|--:|--:|
| ZooKeeper servers | 0.23 | 3,200 |
| Coordinators' control loops and transport | 0.15 | 740 |
| Bookies' network and read threads | 0.10 | 960 |
| JIT compilation | 0.09 | 80 |
| Control loops of the other roles | 0.07 | 300 |
| Data loops | 0.06 | 640 |
| ZGC's director threads | 0.03 | 590 |
| All others, below 0.03 each | 0.34 | 3,100 |

Each coordinator wrote 103 kB/s and each storage node 60 kB/s. The other roles wrote nothing.

No poll was removed. These options were judged from the code, and not measured:

| Option | Why it was not built |
|---|---|
| Fewer probes of bookies (250 ms) and of each client's ZooKeeper session (200 ms) | They set the time in which a client leaves a stalled server. |
| Fewer heartbeat entries in idle logs (500 ms) | `Timing` ties them to the stream timeout, and to the fence memory that lets the first append skip the metadata store. |
| Slower disk counters (500 ms) | They are the guard against old disks. |
| Watches instead of the polls of `StorageMonitor` and `DrainRequests` | Safe in principle, but watches add state to session replacement, and these reads are only part of the first row. |

## Fewer probes of bookies, and aligned polls

**The goal of 0.4 cores and 3,000 wake-ups per second is still missed.** `scripts/benchmarks/thread_costs.py` measured one cluster per version for 10 s, 50 s after the start,
at a machine load of over 130. The later version also has other changes, such as a metrics port on every role.

| Version | Cores | Of those, JIT compilation | Coordinators | Storage nodes | Wake-ups per second |
|---|--:|--:|--:|--:|--:|
| `8fd30dea` | 1.04 | 0.25 | 0.33 | 0.29 | 12,400 |
| With these changes, which were not timed separately | 0.96 | 0.24 | 0.28 | 0.19 | 8,400 |

- A client that appends only heartbeats probes the bookies once a second instead of four times, until it sees a symptom.
- `PeriodicTask` runs at multiples of its interval, so the polls of all nodes share wake-ups.
- ZooKeeper handles a request without its two worker pools.
- The marks of under-replicated ledgers are read only while a storage node is missing.

The rest is flat: apart from the compilers, no kind of thread exceeds 0.06 cores. Heartbeats, disk counters, session probes and heartbeat entries would all have to
become about twice as rare, and each sets the time in which some failure is detected.
