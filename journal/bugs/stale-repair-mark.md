# A degraded verdict after every copy had returned

**Found by** CI, where `TornFilesIT` waited two minutes for a healthy status in one run of several.

**Cause.** BookKeeper's auditor marks the ledgers of a missing node. The worker that takes the mark of an open ledger locks it for
`storage.repair_delay`, and does not look at it again, even if the node returns or the ledger is deleted. The verdict counted every mark, so
it said `ledgers_under_replicated` for that long: 30 s by default, and an hour in that test. The test failed only when the lock belonged to
the one node that the next test did not kill.

**Fix.** The marks count only while a member is missing, and on external bookies. The audits of the registered nodes cover every other case.

**Cost.** None. On external bookies, which do not audit, the verdict still follows the marks.

**Test.** `ReplicationAuditIT.statusIsHealthyOnceTheMissingNodeOfAMarkedLedgerHasReturned` waits for the lock, on real processes. Without the fix
it fails with CI's message.
