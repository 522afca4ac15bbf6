# `restore` ran out of heap with three large `--deletions-from` (O11)

- **Found by** the operator tester, a model.
- **Symptom:** With 2,000,000 recorded deletions, a third `--deletions-from` caused an `OutOfMemoryError`.
- **Cause:** Each record stayed in memory whole, although successive records are mostly equal.
- **Fix:** Each record is reduced, when it is read, to the deletions that the snapshot and the earlier records lack. A snapshot of format version 1, which has no record, is refused as that option's value.
- **Cost and limits:** The heap still grows with the number of distinct deletions.
- **Test:** `SnapshotFilesTest`.
