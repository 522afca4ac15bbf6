# The verdict stayed degraded for minutes after `recover`

**Found by** a tester, a model. After `recover --accept-loss`, the verdict named under-replicated ledgers for up to twice `log.orphan_delay`, so the runbook's wait for `healthy` stalled, and a real lack of copies was hidden.

**Cause.** A replaced ledger has lost entries or lost disks, which no repair can restore. The storage nodes' audit counted it until `LedgerCollector` deleted it.

**Fix.** The audit omits orphans from its count, by the rule that the collector uses (`OrphanLedgerDetector`). It still tries to repair them. Deleting them at once was rejected, because the delay protects their fences.

**Cost.** One metadata read per log or checkpoint with an under-replicated ledger, in each audit. External bookies have no audit, so BookKeeper's marks of such ledgers still count there.

**Test.** `RecoveryIT.replacedLedgersDoNotDegradeTheVerdict`.
