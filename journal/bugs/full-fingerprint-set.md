# A full fingerprint set refused deletions under a healthy verdict (K33)

**Found by** reading, and shown by the stress tester, a model, 30 s after a flood of single-event batches.

**Cause.** The verdict counted only the refusals of the last 10 s, and a deletion had the quota of a small batch.

**Fix.** A leader reports `events_refused` for as long as it would refuse a small batch. Entries without events may exceed the whole quota by 1%.

**Not changed.** Small batches are still refused until fingerprints expire. Dropping a fingerprint early would let a retry train twice, and a bounded memory cannot keep them all.
`DeduplicationTest.acceptsASmallBatchSoonAfterAFloodOfSmallBatches` is expected to fail.

**Cost.** Up to 1% more fingerprints, and a verdict that stays degraded until fingerprints expire.

**Test.** `DeduplicationTest.reportsAFullFingerprintSetAndStillAcceptsADeletion`.
