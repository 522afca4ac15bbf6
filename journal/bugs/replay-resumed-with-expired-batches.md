# A `replay` that was continued after the upgrade trained its oldest batches twice (J2)

**Found by** the operator tester, a model. The earlier release's replay began over a retry horizon ago and was interrupted within it. `--resume-legacy` trained 18 of 60 batches twice, with status 0.
If the first 64 fingerprints had all expired, it advised omitting the option, which trained 422 of 600 twice.

**Cause.** `FileReplayer.checkLegacyReplay` checked only the first 64 batches, and took one known batch as proof that none had expired.

**Fix.** `--resume-legacy` checks every batch. At most 64 were in flight, so a known batch proves that those 64 or more before it were saved, and they are skipped. If an absent batch can be either expired or unsaved, the
command sends nothing and fails. Without the option it checks the first 64 batches and every 64th, also for an input without timestamps.

**Cost.** One more pass over the events. A replay that saved a later batch but not its first cannot be continued, because the cluster's responses equal those after that batch's expiry.
A replay of which fewer than 64 batches are still known can go unnoticed without the option, like any repetition after the horizon without a progress file.

**Second fix.** A tester, a model, repeated the command after `--resume-legacy` had finished. The progress file dated the skipped batches to that run, so the expired ones were sent again. It now records them as
older than the horizon, and a repetition with the option relies on it too. With timestamps, one without the option finds that file and fails, also if only its timestamps differ.

**Third fix.** A reviewing model found two false refusals in the second. A resumed replay that was interrupted at a gap between legacy batches could not be continued; it now sends each batch that the check proves unsaved.
The repetition of an input without events took its own progress file for a legacy one.

**Tests.** `FileReplayerTest.repetitionWithoutTheOptionSkipsTheExpiredBatchesOfAResumedReplay`, `repetitionOfAResumedReplayReportsDuplicatesAfterTheRetryHorizon`, `continuesAResumedReplayThatWasInterruptedAtAnUnsavedLegacyBatch`, `repeatsAReplayWithoutEvents`,
`skipsTheExpiredBatchesOfALegacyReplay`, `findsALegacyReplayWhoseFirstWindowHasExpired` and `findsTheExpiredBatchesOfALegacyReplayWithoutTimestamps`.
`keepsBatchIdsOfFirstRelease` began with only the second batch saved, and now begins with the first. `refusesALegacyReplayOfWhichOnlyTheSecondBatchIsKnown` has its former state.
