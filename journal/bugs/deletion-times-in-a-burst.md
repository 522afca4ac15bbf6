# A burst of deletions was recorded later than its calls

- **Found by** the second ingest tester, a model, by reading.
- **Symptom:** As in K3, `consume` would drop a record that followed its user's deletion.
- **Cause:** A shard's timestamps also order its deletions for restores, so each exceeds the previous one. Deletions that arrive faster than that run ahead of the clock.
- **Fix:** The record also stores by how much each timestamp leads the time of its call. `consume` compares records with that time, and restores use the timestamps.
- **Cost:** 8 bytes of heap per recorded deletion, and 1 to 3 stored bytes if any has a lead. An entry of an earlier release has no lead, and an earlier reader ignores the field.
- **Test:** `DeletionRecorderTest`. In a simulation of 200 concurrent deletions, the times stayed before the responses even without the fix, and no dropped record was shown on real processes.
