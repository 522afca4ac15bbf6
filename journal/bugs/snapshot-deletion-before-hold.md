# A record that followed its user's deletion was lost by a snapshot and a rewind (W5)

- **Found by** the second ingest tester, a model.
- **Symptom:** `restore --rewind-sources` omitted a row as deleted after the snapshot, although the record that had created it again was below the restored offset.
- **Cause:** The snapshot read its record of deletions before it held the sources. A deletion in between counted as later than the snapshot, and the records after it as earlier.
- **Fix:** The stored record of deletions is read under the hold, after the offsets.
- **Cost:** One more read of every shard's record of deletions, during which consumers wait.
- **Test:** `RestoredSourcesTest.restoreKeepsARowThatARecordRecreatedBeforeTheSnapshotsHold`.
