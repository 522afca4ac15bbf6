# A restore whose fingerprints did not fit blocked itself and the cluster

- **Found by** a tester, which is a model, in the unreleased [fingerprints of snapshots](../fingerprints-in-snapshots.md). After a move from 4 to 5 partitions at a quarter of `ingest.max_fingerprints`,
  the restore, every batch and the acceptance of the loss were refused.
- **Cause:** The leader compared each page only with its committed set, and the command sends several pages at once. Together they passed the limit for control records.
  The single limit of nine tenths was wrong in both directions too: an equal cluster lost part of a healthy set, and a truncated set left no room for small batches.
- **Fix:** Uncommitted pages count. The command states each partition's total. A set that fits may reach the limit and its reserve. Any other is truncated at eight tenths.
- **Cost:** The command reads the fingerprint files once more.
- **Limit:** The total omits the fingerprints that the cluster already has. If only the sum does not fit, the set stays full until they expire.
- **Tests:** `RestoredFingerprintsTest`. Its test of the refusal has a lower limit now, because its 1,200 fingerprints fit into a limit of 1,200.
