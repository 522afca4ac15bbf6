# A degraded verdict after every copy had returned

**Found by** CI, where `TornFilesIT` waited two minutes for a healthy status in one run of several.

**Cause.** BookKeeper's auditor marks the ledgers of a missing node. The worker that takes the mark of an open ledger locks it for
`storage.repair_delay`, and does not look at it again, even if the node returns or the ledger is deleted. The verdict counted every mark, so
it said `ledgers_under_replicated` for that long: 30 s by default, and an hour in that test. The test failed only when the lock belonged to
the one node that the next test did not kill.

**Fix.** At first, the marks counted only while a member was missing, and on external bookies. Since the [removal of auto-recovery](../one-repairer.md), they count only
on external bookies. Nodes of the previous release still leave marks during an upgrade, and the verdict ignores those.

**Cost.** None. On external bookies, which do not audit, the verdict still follows the marks.

**Test.** The first fix had a test that waited for the lock on real processes, and failed with CI's message without it. This release's nodes create no marks, so no test has a stale one now.
Its successor, `ReplicationAuditIT.statusIsHealthyOnceTheMissingNodesOfAnOpenLedgerHaveReturned`, checks only that the audits' count returns to 0.
