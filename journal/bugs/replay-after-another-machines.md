# `replay` trained twice what a replay on another machine had saved

**Found by** a reviewing model, and shown on real processes. A second machine repeated a replay late in the horizon, and reported duplicates. Its next repetition, half a horizon later, trained every event again.

**Cause.** Its progress file dated the batches to its own first run, but a duplicate does not renew a fingerprint.

**Fix.** After a duplicate that the file does not explain, the file records the acknowledged batches as older than the horizon, so later runs skip them.

**Second fix.** The clients tester, a model, interrupted the second machine's run, whose resumption after the horizon trained the remaining events again.
A run now looks up the batches that its file does not explain before it sends any, and skips them without regard to `--event-rate`.

**Cost and limits.** One more pass over the events, which checks a 64th of the batches, and a full check if one is known. In another incarnation of the cluster, such a repetition needs `--trust-progress` at once. A duplicate whose request was retried may be this run's own, and does not count.

**Test.** `FileReplayerTest.skipsTheExpiredBatchesOfAReplayWithAnotherProgressFile` and `skipsTheBatchesOfAnotherMachineThatExpireDuringTheRun`.
