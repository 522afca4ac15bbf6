# The check of a new ledger's ID took failed reads for an unused ID

**Found by** a developer, a model, from the code. It was not reproduced on real processes, where it needs storage nodes that fail the check and then accept an append,
within half a second of a rollback of the metadata.

**Cause.** The [check](ledger-id-reused-after-a-rollback.md) passed unless a bookie returned an entry within 2 s, and before two others had reported none.

**Fix.** The creation fails unless two bookies report no entry, within the timeout of an append. It then waits up to 50 ms for the third.
A writer reports that failure to the controller as it does a failed append.

**Cost.** Up to 50 ms per new ledger with a slow bookie. A ledger with two failed bookies is created again, instead of changing its ensemble.

**Tests.** `LedgerProbeTest`, `AppendMonitorTest`.
