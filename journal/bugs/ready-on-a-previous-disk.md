# A storage node on its previous disk was ready before the rebuild

**Found by** a tester, a model, on real processes. A rollout moved each storage node to an empty disk, and its rollback, on `/readyz`, moved each back. That lost 297 of 336 acknowledged batches.

**Cause.** [Readiness waited](ready-before-rebuild.md) only for the copies of bookies that an empty disk had replaced. A bookie that an older disk displaced was neither a member nor replaced.

**Fix.** Readiness and the repair treat every absent bookie that is no member as a replaced disk. A writable bookie that is no member delays readiness for up to 15 s, because a killed node's registration outlasts it.
The recovery of an open ledger still gives up only on a disk that an empty one has replaced, since a displaced disk can return.

**Cost.** A node that takes another's address is ready only once that one has returned, or its copies are rebuilt.

**Tests.** `ReplicationAuditIT.nodeOnItsPreviousDiskIsReadyOnlyOnceTheInterimDisksCopiesAreRebuilt`, `LedgerCopiesTest.bookieThatAnOlderDiskHasDisplacedNeedsARebuild`.
