# An earlier removal of `#fingerprints-lost` ended the next repair's refusal

- **Found by** a model, with a new assertion in `MetadataRecoveryIT`. An earlier test had removed the marker of its own repair. After a second repair, the partition appended a retry that it should have refused.
- **Cause:** Without an ingest node's copy, the repair stores the marker in a checkpoint at the offset of the previous one. The next leader replayed the event log from there, including the earlier removal.
- **Fix:** That checkpoint records the end of the event log, and entries below it do not remove the marker.
- **Cost:** One more field in version 5 of the fingerprint checkpoint.
- **Tests:** `FingerprintEditorTest.replayedRemovalOfAnEarlierMarkerKeepsTheNewMarker`, `MetadataRecoveryIT.storageNodesAcceptABackupOfTheCoordinators`.
