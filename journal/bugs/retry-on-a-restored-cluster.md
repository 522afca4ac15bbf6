# A restored cluster trained a retried batch of its snapshot again

- **Found by** testers, which are models. A cluster acknowledged 20 batches, a new cluster restored its snapshot, and trained all 20 retries a second time.
- **Cause:** A snapshot had the effect of the batches, but not their fingerprints.
- **Fix:** `snapshot` copies each partition's fingerprints as of its cut, and `restore` logs them before the rows. See [the design](../fingerprints-in-snapshots.md).
- **Limit:** Both clusters need cluster version 2, because a leader of the previous release can neither list nor load fingerprints.
- **Cost:** 20 bytes in the snapshot per batch of the last retry horizon, and 16 bytes of a leader's heap per batch of its backlog and of the last 10 to 20 s.
  In one process with 10M fingerprints, the undo log took 18 ns of CPU per batch, listing them 0.2 s, and loading them 3.4 s (one run). A copy between clusters was not timed.
- **Tests:** `RestoredFingerprintsTest`. In the seeded simulation, `AlignedCut` compares the fingerprints of cuts with the logs.
