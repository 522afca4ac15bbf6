# A drain could not fence a ledger whose nodes had restarted (S7)

**Found by** the storage tester, a model. After a rolling restart without an ingest node, a drain timed out with "wrong password".

**Cause.** The drain and auto-recovery used BookKeeper's recovery, which fails on a restarted node's refusal to prove an entry's absence.

**Fix.** The drain closes ledgers with `LedgerStore.recover`. A restarted node proves absences again once it has compared the ledger with
the other nodes ([late-storage-node.md](late-storage-node.md)), which is what auto-recovery needs.

**Cost.** None.

**Test.** `StorageDrainIT.fencesALedgerWhoseNodesHaveRestartedAndLeavesNoRequestForTheNextProcess`.
