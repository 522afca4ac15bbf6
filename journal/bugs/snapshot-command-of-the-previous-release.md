# The previous release's snapshot command ran against a finalized cluster

- **Found by** a tester, which is a model. The command exited with 0, although it applies steps with the old rule for skip records, and omits the fingerprints.
- **Cause:** No call of the command named its version.
- **Fix:** The request for a cut has the caller's highest cluster version, and a cluster of a higher one refuses it. The old command fails there, after copying the shards and before writing a snapshot.
- **Test:** `RestoredFingerprintsTest.finalizedClusterRefusesACutToTheSnapshotCommandOfThePreviousRelease`.
