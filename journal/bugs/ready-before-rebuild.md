# A storage node on an empty disk was ready before the rebuild

**Found by** a tester, a model. It replaced three storage disks of 520 MiB in turn, each once the previous node answered `/readyz` with 200.
That took 15 s, and lost 937 of 990 acknowledged batches. The verdict was only `degraded`, although the ledgers had no copy left.

**Cause.** Readiness covered the ledgers that name the node's bookie ID, and an empty disk has a new ID. The audit had one count for a ledger
with two copies and one with none. `up` asked a coordinator or storage node for nothing but a TCP connection.

**Fix.** Every storage node is unready while a needed ledger names a replaced disk, if a relocation is possible or fewer than two complete copies run.
A ledger without a complete running copy is the critical cause `ledgers_unavailable`. `up` waits for `/readyz`, except of a read-only node.
[Counting complete copies](../complete-copies.md) has the design.

A second model tester saw the fix answer 200 too early in 2 of 11 replacements at a new address: the killed node's registration had not yet expired, and counted as a copy.
A node is now also unready while a replaced bookie is registered.

**Cost.** A replacement on `/readyz` now takes as long as its copying. The critical cause needs cluster version 2.

**Tests.** `ReplicationAuditIT.nodeOnAnEmptyDiskIsReadyOnlyOnceItsPredecessorsCopiesAreRebuilt` and `statusCountsALedgerWithoutARunningCopyUntilOneReturns`,
`LedgerCopiesTest`, `HealthTest.ledgerWithoutARunningCopyIsCritical`.
