# Open: a retried deletion runs again after a restore with another order of features

- **Found by** a tester, which is a model. A user was deleted and trained again. In a cluster with another order of `model.features` that had restored the snapshot, the retry of the deletion erased the later event.
- **Cause:** A deletion's fingerprint has the index of its table, and also selects its partition. A snapshot has no `batch_id`, so the restore cannot convert it.
- **Test:** `RestoredFingerprintsTest.clusterWithOtherFeatureIdsRecognizesTheRetryOfADeletion`, which is expected to fail.

| Option | Finding |
|---|---|
| Mark the fingerprints as lost if the order differs and the snapshot has a recent deletion | Built and removed. The retry was refused, but so is every new batch and deletion, for up to a retry horizon after a supported restore. `DeletionRecordTest.clusterOfAnotherLayoutAppliesAndKeepsACarriedRecord` failed for that reason. |
| Also look up the fingerprint with the snapshot's index | Not built. Deletions of one ID from two features under one `batch_id` would match each other, and the second would be dropped. |
| The table's name in the fingerprint, from cluster version 2 | Not built. Stored fingerprints are in another partition, so each deletion needs a lookup there first. Two attempts on both sides of the finalization could both pass it. |
| Store the snapshot's indexes in the cluster, and hash with those permanently | Not built, and the most promising: no stored fingerprint changes. Every ingest node must have the mapping before the restore ends, and snapshots must carry it. |
