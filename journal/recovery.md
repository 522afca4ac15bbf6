# Torn writes, copied disks and real losses

## The problem

Release 0.1.0 could be stopped for good with nothing lost. A power loss left an unacknowledged entry torn in two journals and
absent from the third, and recovery could neither read it nor prove it absent. Two storage disks that were copied after a crash
gave up their IDs, so their ledgers could no longer be fenced. And where data really was gone, no tool said so or restored service.

## Torn writes

BookKeeper's journal has no checksum, but every entry in it does. `JournalRepair` checks them before the bookie starts.

| Option | Result |
|---|---|
| Drop bad entries during the replay | Misses a torn size, a hole, and a torn ledger key, which would refuse every later request. |
| Check only the last record | A disk persists unsynced blocks in any order, so intact records can follow a torn one. |
| Cut the journal at the first bad record | If that record was acknowledged and corrupted later, the node would deny entries that it had acknowledged, and recovery would cut them off. |
| Treat every torn disk as unproven | Safe, but a power loss after which one machine stays dead would need an operator. |
| Discard a bad tail; turn a bad record before good ones into padding, and mark the disk unproven | **Chosen.** |

I did not search for the next record after a hole, because a client chooses the bytes of a payload and could imitate one.

Reading BookKeeper's compaction showed a second way from a torn write to a corrupt entry. It points the index to every entry that
it scans, including the unsynced tail of an older entry log, whose entries the journal had since stored again intact. It would
also have undone the repair of a corrupt copy. `VerifyingEntryLogger` skips entries that fail their checksum. The index needed
nothing: RocksDB's log has checksums, and is synced after the entry log. ZooKeeper accepts a record without its end but not one
without its middle, so `TransactionLogRepair` applies the journal's rule there.

## Disks keep their IDs

An old disk is dangerous only when it says "no such entry". Giving it a new ID prevented that, and also discarded everything that
it could still say truthfully. Now it keeps its ID and gives one of three answers, by what is known of the disk.

| Option for a copy with the latest counter | Result |
|---|---|
| Trust it | A copy from the last half second would shorten a ledger while the node with the entries is down. |
| Never trust it | Two such copies block their ledgers for good, although nothing is lost. |
| BookKeeper's limbo flag | It has only one kind of doubt, and is not persisted while the write cache is empty. |
| Trust it once all three nodes have answered | **Chosen.** Waiting longer could not find another entry. |

A disk that is provably old is never trusted, because its newer self may exist, and closing the ledger would make the loss final.

My first version answered with BookKeeper's code for an unknown ledger state. Its client cannot decode that code in version 2 of the
protocol and closes the connection, so every such node looked unreachable. The answer is now "unauthorized", which nothing else uses.

A copy of a running cluster can pass as unproven although its logs end at different instants, so a shard's watermark can lie beyond
the event log's end. New batches at those offsets would be acknowledged and never trained. An event log with an unproven end is
therefore padded with heartbeats. An exact check would have made ingest wait for the trainers. Sent all at once, the 20,000 heartbeats
timed out on a starved machine, and one recovery took 232 s; they now go 500 at a time.

## Coordinators

Copies used to vote only when all three were copies, so two copies and an original never formed a quorum. Letting every copy vote
once all have reported is wrong: ZooKeeper elects the newest data of any two, and the newest of all three may be left out. Each
report now carries the server's position, and exactly as many servers are promoted as complete one quorum.

My first version read that position with ZooKeeper's getter, which reloads the database whenever it is cleared. That happens while a
server receives a snapshot: one coordinator crashed, and another joined with an empty tree. The position is now read once, at the start.

## The command

| Option for a delta log that has lost steps | Result |
|---|---|
| Close it at the last surviving step | Versions are reused, and a replica that had applied the lost steps diverges silently. |
| Fill the gap with empty steps | Later steps are differences from the lost ones, and the same replica diverges. |
| Let the owner repair it | The best copy may be the standby's, and the report would be spread over the nodes. |
| Store the best state as a checkpoint at a much higher version | **Chosen.** Every copy finds its next step truncated and reloads, by code that already existed. |

A shard that returns to an earlier version needs events that ingest considers trained. Instead of a new protocol for lowering that
offset, the command copies those events into one ledger that ends beyond every watermark, and truncation removes only whole ledgers.

## The power-loss test

Killing processes leaves the page cache intact, and dropping whole unsynced writes tears nothing. `scripts/test-disk-faults` therefore
stalls the disks, so that several nodes have the same entries unsynced, shuts ext4 down without a flush, and writes half of the lost
blocks back. Each of 20 trials then left 4 to 10 torn records, 156 in all, and each ended with exact counts.

A trial took 40 to 168 s from `tuvalu up` to the exact counts. That includes resending 400 to 2,000 batches one at a time, on a
machine whose load from other work was 90 to 550, so it is no measure of the recovery time.

The same script fills the disks, because ENOSPC cuts a write short. Every such trial left torn records too, and the same repair
removed them at the restart in place.
