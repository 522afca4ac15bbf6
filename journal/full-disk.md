# Full disks

## The problem

Only training frees the event log, and training needs new ledgers. With the trainers down, the backlog filled the disks, the
bookies became read-only, and returning trainers could not write a step. Clients read "The node does not lead partition", and
the backlog showed as 0, because a recovering partition published no figure.

## How much to reserve

| Option | Result |
|---|---|
| A fraction of the volume | Rejected: it refuses everything on a large disk that other programs have nearly filled. |
| Never use more than half of the space | Rejected: a checkpoint always fits, but the sizing example (306 of 500 GB) would be refused. |
| Twice `storage.min_free_space` alone | Rejected: a backlog's deltas and a checkpoint can both be far larger, and a large setting would double. |
| A margin, the checkpoints' size and three times the backlog | **Chosen.** It scales with the model and with the outage. |

The factor of three is a judgement: with the bytes that training frees, it covers deltas of four times the events' size. Events
that all have new IDs exceed that, and then the model itself outgrows the disk.

A delta log could also grow by 256 MiB per shard before its checkpoint, so refusals would have lasted until the next
`checkpoint.interval`. An owner now checkpoints early when the logs outgrow the free space.

All 12 nodes on one 3 GiB ext4 image, 1M rows, 300,000 events/s, both trainers killed: ingest refused at a backlog of 81 MB with
1.7 GB free. The restarted trainers trained all of it, and 0.95 GB remained at the lowest sample. I expected ingest to resume at
once. It took 3.5 minutes, which matches `log.orphan_delay`: the ledgers that the failover had recovered wait for it, against
forgotten fences, and four bookies' journals and current entry logs take about 0.7 GB of so small a disk.

## A disk that something else fills

`storage.min_free_space` does not help when `fallocate` takes every block at once. Under 100,000 events/s, all four storage
nodes and two of three coordinators exited. Two storage nodes crashed in RocksDB, which the stopping bookie closes under its readers.

| Option | Result |
|---|---|
| A ballast file | Rejected: the other program takes its blocks as soon as they are freed. |
| Rely on systemd | Rejected: `tuvalu up` has no supervisor, and a start on a full disk fails again. |
| Build a new bookie in the same JVM | Rejected: the shutdown is what crashes, and its native memory is not all released. |
| `execv` of the same command, which then waits for space | **Chosen.** It is the crash that recovery already handles, and the process ID in `cluster.json` stays valid. |

The same run then acknowledged again 15 s after the space returned. It also showed that a short write tears a journal record
exactly as a power loss does, so the full disk depends on the journal's repair at the start.

RocksDB preallocates two logs of 71 MiB per storage node. On a volume of 400 MiB, three nodes can therefore use so much that none
finds the 64 MiB for which a restart waits, so `FullDiskIT` mounts 700 MiB.

That also meant that a node restarted with 64 MiB free and then asked for 142. Waiting for more would keep a node down whose entries a
recovery needs, so the start shrank instead: the index's log is now 18 MiB, and the ledger database preallocates nothing. A restart also
waits for the size of the journal, which its replay writes again.
