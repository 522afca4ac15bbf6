# A `replay` that was continued after the upgrade trained its oldest batches twice (J2)

**Found by** the operator tester, a model. The earlier release's replay began over a retry horizon ago and was interrupted within it. `--resume-legacy` trained 18 of 60 batches twice, with status 0.
If the first 64 fingerprints had all expired, it advised omitting the option, which trained 422 of 600 twice.

**Cause.** `FileReplayer.checkLegacyReplay` checked only the first 64 batches, and took one known batch as proof that none had expired.

**Open.** `FileReplayerTest.skipsTheExpiredBatchesOfALegacyReplay` is expected to fail.
