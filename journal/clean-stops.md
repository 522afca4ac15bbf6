# A clean stop needs a witness

## The problem

[Every restarted disk was distrusted](restarted-disks.md). With one coordinator dead, an orderly restart of a second one lost the quorum until the first returned. With one
storage node dead, a restart of another blocked the recovery of their ledgers. Testers, which were models, showed both on real clusters. Plain ZooKeeper continues there.

A node that stopped cleanly has lost nothing. But a volume snapshot taken during that stop looks the same, and is old once the node has run again.

## What cannot be done

Take coordinators A, B and C, all stopped cleanly.

1. B and C start without A.
2. B's volume is saved. A and B start without C, and commit a write. A dies, B's volume is restored, and B and C start.

The disks of B and C are identical in both histories. Permitting the first therefore loses the write of the second, unless the second's first step is forbidden, and that step is
the first history under other names. So coordinators alone can permit at most one pair after a stop. More needs a third party, which a rollback of B's machine does not roll back too.

## Options for coordinators

Only the chosen one was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| The marker alone | Loses the write of history 2. |
| The marker, and any one peer confirms the run | The same: C was absent during B's second run. |
| The marker, and the disk counter | C has not seen the later counters, and B acknowledges before its first increment. |
| Numbered runs | A restored disk reaches the number of its lost run by restarting. |
| A record in the host's memory, or the boot ID | A volume can run on another host in between, and a reboot is the usual reason to stop. |
| The stop names one coordinator as its witness | Safe, and enough while a coordinator is absent. After a stop of the whole cluster, only one of the three pairs starts. |
| The stop always names the storage nodes | A rolling restart would fail when the lost zone has half of them. |
| One coordinator if another is absent at the stop, otherwise the storage nodes on other machines | **Chosen.** |

Each process has a random run ID. A peer stores it durably, with the previous one, before it responds, and an abstaining server ignores a peer that has not. A storage node stores
one successor for each stopped run. Of *n* coordinators with a quorum of *q*, a run acknowledges or votes only when it is registered at:

1. *q* other coordinators, to follow their leader;
2. all other coordinators, to compare disks, or to be confirmed by all;
3. *q* - 1 other coordinators and a majority of the stop's witnesses, all of which confirm.

A restored disk needs 2 or 3. All others include someone from any earlier case. *q* - 1 of the *n* - 1 others intersect any *q* of them, and two majorities of one list of witnesses
intersect. The list is fixed by the stop, so later changes of the members do not matter. One coordinator makes an even list odd.

- **A zone is absent throughout a rolling restart.** B and C name each other, and each has the other's run on its disk. They can also stop and start together. A coordinator that
  stops within 5 s of the zone's loss names the storage nodes, of which two zones remain.
- **The whole cluster stops, and starts without one coordinator.** The other two confirm each other, and the storage nodes decide. In history 2 they have confirmed B's second run, and refuse its third.

Two wrong guesses were corrected before any run:

- I first counted a storage node on the coordinator's own machine. With three machines, two majorities can then intersect only in the machine that is rolled back.
- A crashed server with all reports was promoted by rank, while a lagging server could be confirmed at the same moment. Those two could elect a leader without the newest data.
  A promotion now waits until no claim is open, and a claim is withdrawn once all have reported.

## Storage nodes

They already have a witness: a start raises the disk's counter twice in ZooKeeper before it listens, and ZooKeeper's quorum is the intersection. The stop records the ledgers that an earlier
crash left uncertain, so that a clean stop does not erase that. It also records each ledger's last entry, because the index's log could be cut while the node is down. A ledger's end
then needs two nodes that never had the entry, as without any restart.

## What stays cautious

[docs/guarantees.md](../docs/guarantees.md#when-the-cluster-waits) lists the cases. After a kill without a reboot, the page cache still has every write, and the boot ID would show that.
It would not show that the volume was not detached and rolled back to a moment of the same run, which no counter reveals within its last half second. A kill therefore counts as a crash.

**Cost.** One fsync on each coordinator when a peer starts. A coordinator replays its metadata once at its stop, and twice more at its start. A storage node has one more transport, for its calls
to the coordinators. Two volume snapshots together, of a coordinator and of its witness, can now go unnoticed while a third node is absent; before, they waited for that node.

**Tests.** `CleanStopProofTest` enumerates the intersections. `CoordinatorDiskGuardIT`, `StorageCleanStopIT` and `CleanStopIT` run the restarts and the restored snapshots on real processes; the second
test of `CleanStopIT` is history 2.
