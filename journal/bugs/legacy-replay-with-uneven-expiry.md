# `replay --resume-legacy` trained twice while fingerprints expired unevenly

**Found by** the clients tester, a model. The command ran in the seconds in which some fingerprints of a finished replay had expired and its first had not. It trained 7,000 of 10,000 events again, with status 0.

**Cause.** A known batch counted as proof that no later one had expired. But concurrent batches are saved in any order, and each partition has its own clock, which a takeover sets back to its checkpoint.

**Fix.** A batch counts as proof only if it is still known 30 s later, or after a third of a shorter horizon. The batches after the last known one now need that proof too.

**Cost and limits.** That wait, one more pass over the events, and a refusal in the last 30 s of the horizon. Several takeovers of one partition can make the clocks differ by more,
which matters only for a command that runs over a horizon after those batches were saved.

**Test.** `FileReplayerTest.refusesALegacyReplayWhoseFingerprintsExpireUnevenly`.
