# `replay` trained twice what a replay on another machine had saved

**Found by** a reviewing model, and shown on real processes. A second machine repeated a replay late in the horizon, and reported duplicates. Its next repetition, half a horizon later, trained every event again.

**Cause.** Its progress file dated the batches to its own first run, but a duplicate does not renew a fingerprint.

**Fix.** After a duplicate that the file does not explain, the file records the acknowledged batches as older than the horizon, so later runs skip them.

**Cost and limits.** In another incarnation of the cluster, such a repetition needs `--trust-progress` at once. A duplicate whose request was retried may be this run's own, and does not count.

**Test.** `FileReplayerTest.skipsTheExpiredBatchesOfAReplayWithAnotherProgressFile`.
