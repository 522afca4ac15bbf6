# A storage node lost acknowledged entries after a failed flush

**Found by** the storage and disk testers, which are models. Another program filled the storage disks for 4 s. After a later restart, up to 57% of the batches were
unreadable. If the affected ledgers were open, about 1% disappeared under a healthy verdict.

**Cause.** BookKeeper only logs a failed flush of its write cache. Later flushes omitted those entries or indexed entries at wrong offsets, and released the
journal's records. The stop then recorded the shortened ledgers as complete.

**Fix.** The process [restarts at the error](../failed-writes.md), and replays its journal. A stop that 0.2.0 recorded counts as a crash, so the node denies no entry
until it has compared the ledger with the other copies. The scrub that follows each start fetches the entries at wrong offsets.

**Cost.** A node whose flush fails serves no reads until it has space. The first start after the upgrade can wait for a third storage node, as after a crash.
The journal's mark takes two fsyncs instead of one, every 2 s, and none while the node is idle.

**Tests.** `StorageFailedWriteIT`, `StorageFailedStartIT`, `FailedFlushDamageIT`, `UncertainLedgersTest`.
