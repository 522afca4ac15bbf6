# Guards against empty, old and copied disks

This is the design of release 0.1.0. [recovery.md](recovery.md) explains why disks no longer give up their IDs, and how copied
coordinators now vote.

## The problem

Both services trust their disks. BookKeeper's recovery closes a ledger at the first entry that two of three bookies
lack, so one bookie that lagged and one that was restored from a backup cut off acknowledged entries without an error.
In the same way, a lagging ZooKeeper server and a restored one form a majority that never saw a committed write.

The opposite mistake is as bad: after a power loss every node restarts uncleanly, and none of them may discard its disk
or wait for an operator.

## Storage nodes

| Option | Result |
|---|---|
| BookKeeper's cookies | They detect an empty disk, but an old disk has a valid cookie. They also pin the directory's path. |
| A new ID after every unclean stop | Safe for one node; a power loss would discard all copies. |
| A counter on the disk and in ZooKeeper | Detects any disk older than one interval. The disk is written first, so an intact disk is never behind. |
| The counter, plus the inode number and creation time of its file | **Chosen.** A file-level copy is recognized even within the last interval. |

A copy is not necessarily old. After a clean shutdown the node marks its record, and every start advances the counter, so
a marked copy with the latest counter is provably complete. The start advances it twice: the disk may already be one
ahead of ZooKeeper, and then a single increment would leave an earlier copy looking current.

An unmarked copy cannot be judged. It waits for two other nodes before it gives up its ID, because a copied cluster would
otherwise abandon all of its data at once. Files are moved aside rather than deleted until no ledger needs them.

The counter also works in reverse. A bookie deletes every ledger that ZooKeeper does not list, so a disk that is more
than one ahead of ZooKeeper stops the process.

A new ID at the old address had one more trap: clients keep sending the old ID's requests there until its registration
expires, and would believe "no such entry". The node waits for that expiry before it listens.

## Coordinators

A coordinator must decide before there is a quorum to ask. Its reports therefore travel at the end of ZooKeeper's
election messages, which are already authenticated, and it abstains by claiming transaction ID -1, as an empty server does.
The options below were rejected by reading ZooKeeper's election code, not by experiment.

| Option | Result |
|---|---|
| `zookeeper.db.autocreate=false` | Covers only empty disks, and a forgotten creation flag defeats it. |
| Every restart waits for a live quorum or for all peers | Safe, but one dead coordinator and one restart would stop the cluster. |
| Abstain when a peer has a higher transaction ID | Cannot tell an old disk from a server that was merely down, with the same effect. |
| A suspect votes, but does not count its own vote | Looked safe, and is not: the intact server returns, counts the suspect's earlier vote for the lagging one and follows it, and the suspect then sees a majority. |
| Abstain when the files are copies, or a peer has recorded a higher counter | **Chosen.** An intact majority restarts alone, and the leader never counts an abstaining server. |

No rule can reveal a block-level snapshot that is newer than all that the lagging peer knows: both servers then look
exactly like an intact majority. [docs/storage.md](../docs/deployment.md#storage) lists this and the other limits.

## Forgotten fences

`ForgottenFenceIT` confirms two ways in which restarted bookies accept a fenced writer: a fence that was the only write
before the shutdown, and a ledger that was deleted and collected. In both, a bare ledger's append is acknowledged, and
the log's writer fails, because it checks the ledger's state after a second without an acknowledgement. That check needs
restarts to take longer, so a storage node listens no earlier than 1.2 s after it has locked its directory.

## Restoring copies

Auto-recovery replaces a bookie that stays away, but not the entries that a returning bookie missed. Its audit can find
those only by reading every entry, and then needs a spare bookie. `CopyRepair` instead looks each closed ledger's entries
up in the local index once, and fetches the missing ones. Auto-recovery runs beside the bookie rather than inside it,
because it exits when its session expires and would take a briefly paused bookie with it.

My first test of `CopyRepair` timed out with the ledger never repaired by it. The likely cause was BookKeeper's check of
all ledgers, which ran at the first start and ignores the repair delay. By its source it can also fence an open
ledger whose third copy lags, so it is off.

## TLS

TLS is off by default because it needs certificates; the cluster secret authenticates every connection regardless. A
bookie with TLS still accepts clients that never upgrade, so the authentication provider refuses them. The cost of TLS in
throughput was not measured.

## The first real power loss

SIGKILL keeps the page cache, so no local test had lost an unsynced write. In the first history check on separate machines,
a coordinator did not return from a power loss, and after the power loss of all machines the cluster had no quorum:
`snapshot.0` was empty, and ZooKeeper refuses a transaction log without a snapshot. It writes that file without an fsync when
it first starts. The wrong guess was that every file ZooKeeper needs is synced.

The first fix synced the latest snapshot before each election. With the same fault schedule the followers then survived, but
the first leader did not: on taking office it overwrites that snapshot in place, again without an fsync. `DurableSnapshotLog`
now makes every snapshot synced and atomic. The third run, at `64c73f3`, recovered from both power losses
and lost none of its 17,114 acknowledged batches.

## The collector and a lagging follower

A bookie deletes the local ledgers that ZooKeeper's listing omits, and BookKeeper syncs only before it reads a range of 10,000 IDs
that it already knows. `verifyMetadataOnGC` reads each omitted ledger again, but from the same follower, so it relies on an earlier
range's sync. The listing therefore begins with a write. My first test passed on the faulty code, probably because one session's requests
are ordered, so that the disk counter's pending write acted as that barrier.

## Connections without the secret

A bookie buffered a frame of 64 MiB, and ZooKeeper one of 1 MiB, for any connection. By its source the bookie also never releases an
append that it refuses, so a limit on the frame's size alone would still leak. Both listeners now admit only a handshake's worth of
bytes, from the newest 512 connections. ZooKeeper's quorum port authenticates one connection at a time and its election port twenty,
which already bounds their memory (read, not tested).
