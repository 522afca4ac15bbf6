# An incomplete copy on a read-only node counted as its zone's copy

**Found by** a tester, a model. A read-only node had missed the last entries of some ledgers, and a node of a second zone was lost.
The verdict named no risk for the third zone, whose destruction then lost 2,104 of 2,381 acknowledged batches.

**Cause.** The zones of a ledger were those of its registered nodes, whatever they had stored. A read-only node fetches nothing, and no other node took its copy.

**Fix.** `LedgerCopies` omits each node whose audit reports the ledger as incomplete. Once such a node has been read-only for `storage.repair_delay`,
another one takes that copy over, as from a replaced disk. Its complete copies stay.

**Cost.** While any node reports a finding, each audit reads the metadata of every ledger. A target that still runs the previous release takes nothing over.

**Tests.** `ReplicationAuditIT.incompleteCopyOfAReadOnlyNodeIsRebuiltElsewhere`, `LedgerCopiesTest`.
