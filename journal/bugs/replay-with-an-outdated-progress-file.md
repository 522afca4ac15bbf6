# An outdated progress file made `replay` train expired batches twice

**Found by** a tester, a model, that read the fix for a [long replay resumed elsewhere](long-replay-resumed-elsewhere.md). One machine sent batches 0 to 59. Another continued to 135, and those below 110 expired.
The first machine then sent 72 to 109 again, where a machine without a progress file refuses.

**Cause.** An absent batch counted as unsaved if the progress file had the batch 64 before it, however long ago that was sent.

**Fix.** That older batch must have been first sent within the horizon, or still be known to the cluster. Otherwise the replay sends nothing and fails.

**Cost.** A replay that finds such a gap may take one more pass over its input, with at most 64 checks.

**Tests.** `FileReplayerTest.refusesABatchThatMayHaveExpiredDespiteAnOlderProgressFile`, and `replayThatIsOlderThanTheHorizonResumesAtARecentUnsavedBatchOfAnotherMachine` for the case that must not fail.
