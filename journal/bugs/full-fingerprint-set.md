# A full fingerprint set refused deletions under a healthy verdict (K33)

**Found by** reading, and shown by the stress tester, a model, 30 s after a flood of single-event batches.

**Cause.** The verdict counted only the refusals of the last 10 s, and a deletion had the quota of a small batch.

**Fix.** A leader reports `events_refused` for as long as it would refuse a small batch. Entries without events may exceed the whole quota by 1%.

**Cost.** Up to 1% more fingerprints, and a verdict that stays degraded until fingerprints expire.

**Test.** `DeduplicationTest.reportsAFullFingerprintSetAndStillAcceptsADeletion`.

## The hour after a flood

Every small batch was still refused until fingerprints expired, for up to an hour. Dropping a fingerprint early would let a retry train twice, so the limit has to leave something for the rest of the horizon.

**Fix.** `FingerprintQuota` admits batches beyond their limit from a reserve of a twentieth of it, at the rate that spreads the reserve over the retention. With machines of 16 GB,
that computes to 2,700 batches/s in the cluster. It also serves large batches after a flood of those. No fingerprint leaves earlier than before, and no format changes.

| Rejected | Why |
|---|---|
| One token bucket for all batches | Its burst and its rate share the limit, so either a backlog or the sustained rate would be refused earlier than today. |
| A reserve within the last tenth | A continuing flood would take half of what large batches have. |

**Cost.** A unit of the limit takes 28 bytes instead of 27, so the limit that a heap holds falls by 3.6%. Traffic above the reserve's rate is still refused until the flood's fingerprints expire, and a continuing flood competes for the reserve.

**Tests.** `DeduplicationTest.acceptsASmallBatchSoonAfterAFloodOfSmallBatches` was expected to fail. `.acceptsBatchesInEverySecondOfAFloodAndForgetsNone` checks the rate, its bound and a retry.
