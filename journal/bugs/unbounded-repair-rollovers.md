# Rollovers of degraded ledgers had no limit

**Found by** the storage tester, a model, in the code. It was not reproduced on processes, where it would take most of a day.

**Cause.** Only rollovers by age stopped at 1,000 ledgers. A log that is not truncated, and whose every ledger is degraded, added one every 2 s,
until its metadata exceeded ZooKeeper's limit of 1 MB.

**Fix.** Those rollovers stop at 2,000 ledgers.

**Cost.** From then until the next truncation, the log stays on a ledger with two copies.

**Test.** `LogTest.boundsItsMetadataWhileEveryLedgerIsDegraded`.
