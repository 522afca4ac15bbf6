# A healthy verdict before a storage node's copies were rebuilt (S2)

**Found by** the storage tester, a model. It wiped one storage node after another, each time waiting for `healthy`, and lost most batches.
It also noted from the code that entries which a restarted node had yet to fetch were missing from the verdict.

**Cause.** The verdict counted only BookKeeper's marks, which appear `storage.repair_delay` after a loss. A successor replaced the old
member at once, so for that long nothing was missing and nothing was marked.

**Fix.** Each storage node audits the ledgers (`ReplicationAudit`) and stores the result in its member record. The bookie erases that result
before each registration, so the verdict has `ledgers_under_replicated` from the node's return until its own audit is clean. The audit
counts a ledger that names a bookie which is no member, has two copies on one machine, or lacks entries on this node. Open ledgers from
before the registration are compared with their other nodes. The cause is reported without the usual second check, so that it arrives with the
node's return. A replaced disk's copies are rebuilt at once (`PlacementRepair`).

Keeping the old ID as a missing member, as the tester proposed, would have covered the wipe but no other return.

**Cost.** A storage node's start makes the verdict degraded until the audit ends, and reads every ledger's metadata. `/storage-members` has
format 2. A node that misses entries without losing its registration finds them up to 7 s after their ledger is closed.

**Test.** `ReplicationAuditIT` kills the other copies at the first healthy status, and reads the ledger.
