# Running nodes saw no storage node after a rollback of the metadata (S4)

Found by the storage tester, a model. After a restore of the coordinators and a successful repair, the ingest node kept logging `Writable: []` beside four running storage nodes.

**Cause.** BookKeeper's watches ignore a set of bookies whose version is not above the last one, and the restored version was lower.

**Fix.** `RegistrationWatches` resets that version at each new ZooKeeper session, which every rollback causes. Polling was rejected, because a late result could replace a newer one.

**Cost.** None known.

**Test.** `MetadataRollbackIT`.
