# The last two storage nodes were fenced during a long repair

**Found by** a tester, a model, on real processes. Two of four storage nodes were killed while a replaced disk was rebuilt. Training stopped 40 to 60 s later, until a node returned.

**Cause.** Auto-recovery fenced the open ledgers, and their writers could not create others. The thread that should have stopped it was copying.

**Fix.** Storage nodes run no auto-recovery. [The remaining repairer](../one-repairer.md) checks at each fence that a new ledger is possible.

**Cost.** See that entry. During a rolling upgrade, nodes of the previous release can still fence.

**Tests.** `LongRepairIT` blocks the audits of the two remaining nodes, and without the fix its append fails with `Ledger has been fenced off`. `StorageTopologyTest` and `ReplicationAuditIT.lastRunningCopyIsDuplicatedBeforeTheRepairDelay` cover the new rules.
