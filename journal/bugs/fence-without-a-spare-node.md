# Auto-recovery fenced the open ledgers of the last two storage nodes

**Found by** the model that fixed the storage nodes, in BookKeeper's source. Open ledgers are promised to continue on two nodes.

**Cause.** After twice `storage.repair_delay`, auto-recovery fences an open ledger that has a missing node, also if no third machine exists. The
writer then stops, and its successor cannot create a ledger.

**Fix.** A storage node runs auto-recovery only while three machines are writable. Meanwhile its own audit counts the missing nodes' ledgers.

**Cost.** With fewer writable machines no copy is rebuilt, even where a read-only node and a spare one would have allowed it.

**Test.** `StorageMonitorIT.openLedgerContinuesOnTwoNodesBeyondTheRepairDelay`.

That fix [failed during a long repair](fence-during-a-long-repair.md), and auto-recovery was removed.
