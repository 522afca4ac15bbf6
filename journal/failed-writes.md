# A failed write ends the node's run

## The problem

Testers, which are models, filled or broke the disks for a few seconds, waited for a healthy verdict, and restarted the cluster. Up to 65% of the
acknowledged batches were lost. [Full disks](full-disk.md) had assumed that both servers stop after a failed write. They stop after only a few:

| Write | What the library does after an error | Now |
|---|---|---|
| ZooKeeper's log | Ends the sync thread, rejoins, and appends behind the torn record | Restart |
| ZooKeeper's log, truncated | Never syncs the truncation | Synced; restart |
| ZooKeeper's epochs | Starts another election; never syncs the rename | Synced; restart |
| ZooKeeper's snapshot | Exits, which restarted the node only if the disk was still full | Restart |
| Journal | Stops the bookie, except for the last fsync of a full file, whose entries it acknowledges | Restart |
| Flush of the write cache | Logs it. The next flush omits those entries, and releases their journal records. | Restart |
| Entry log's rollover | Leaves a partial trailer in the open file | Restart; skipped below 64 MiB |
| Journal's mark | Logs it, and deletes the journal files anyway | Tuvalu replaces the file atomically, and deletes afterwards |
| Compaction's output | Aborts, which is right | Aborts without space; restart after `EIO` |
| Compaction's links and index update | Can keep the output's locations for the next compaction; never syncs the links | Synced; restart |
| Deletion of a ledger's index keys | Logs it. RocksDB then refuses writes, or recovers by itself from a lack of space. | Unchanged: a refused flush restarts |
| `lastId` and RocksDB's `LOG` | Ignores it. A start depends on neither. | Unchanged |

The files of dormant rows are written with direct I/O, and deleted after an error. Snapshots and exports propagate every error. Neither needed a change.

## Options

| Option | Result |
|---|---|
| Repair the library's state and continue | Rejected by reading: buffers, positions and caches are private, and Linux reports a failed fsync only once. |
| Restart when the library stops itself | The released design. It misses most rows above. |
| Restart after every failed write | Rejected: the disk counter is written twice a second, so a read-only node would stop serving as soon as its disk is full. |
| Restart on the failing thread, unless only a temporary file lacked space | **Chosen.** That thread keeps its locks, so no later flush can succeed in its place. |

The restarted process waits until it can write and sync a file, and has space. A disk that stays full or broken therefore costs one restart and no loop.
A node whose flush fails serves no reads until then: its index cannot be opened for a journal's replay without writing.

## The page cache

After a failed fsync the pages are clean, and differ from the disk. A restarted process would read them, vote with them, and lose them at the next reboot.

| Option | Result |
|---|---|
| Write a snapshot before voting | Covers only the coordinators. |
| Evict only after the node's own restart | Misses a supervisor's restart, and the damage of 0.2.0. |
| Sync and evict every file at every start | **Chosen.** The existing checks of the logs then see what the disk has. For 2 GiB of cached files in 32 files, three runs on an overloaded machine took 0.13, 0.6 and 6 s. The first reads are cold. |

## Stops of 0.2.0

Such a record can describe a ledger that a failed flush has shortened, so it now counts as a crash. A new field or file version would be written only
from cluster version 2, and would void every clean stop until the upgrade is finalized. The record instead lists the ledger ID -1 without entries, which 0.2.0
reads as an empty ledger.

## The tests

Filling a real disk races with the flush: the testers' scripts showed the loss in half of their runs. The tests preload a library that fails one
kind of operation, which is a file name's pattern with `write` or `fsync`, and keeps a second copy of what was synced for a power loss. Failing every single call would take
a start of the JVM each, so only the first call of each kind fails.

The library first halved any write, and so found that BookKeeper ignores a short write of the 12 bytes in an entry log's header. Linux does not split such a write,
and by its source BookKeeper scans a file whose header is wrong, so the library now fails it whole.
