# A reused ledger ID was missed on the slowest of its nodes

**Found by** a model, by reading, and then shown on four bookies whose reads of stored entries take 200 ms: a new ledger got an ID for which one of its nodes had entries.

**Cause.** The [check of a new ID](ledger-id-reused-after-a-rollback.md) waited only 50 ms for the third node. With over three nodes, that one can be the only holder, and it is the one that reads its disk.

**Fix.** Metadata returns to an older state only across an outage. For 20 s after ZooKeeper was silent for 2 s, a client of over three storage nodes needs all three responses.

**Rejected.** Always waiting would add up to 5 s to each failover beside a paused node. Random IDs would end the reuse, but the previous release moves its generator past the highest stored ID.

**Cost.** In those 20 s, a creation that includes a failed, still registered node fails and is repeated.
A model tester paused the zone of ZooKeeper's leader with an election timeout of 2 s: acknowledgements stopped for 8 and 9 s, against 3 s in one run before this fix.

**Not covered.** A process that starts after the quorum's return has seen no outage. It would have to get work before the storage nodes notice the rollback, which takes them half a second, or before their registrations expire.

**Tests.** `ExternalServicesIT.newLedgerAfterAMetadataOutageNeverHasTheEntriesOfItsSlowestBookie`, `OutageTrackerTest`.
