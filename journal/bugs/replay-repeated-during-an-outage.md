# A repeated `replay` trained acknowledged batches twice after an outage (D1)

**Found by** the third clients tester, a model: with a horizon of 130 s and an outage of 58 s, the 64 batches in flight trained twice, with exit status 0.

**Cause.** The age of the earlier run was checked only before a batch's first attempt, and its retries outlasted the horizon. Raising the horizon between two runs had the same effect.

**Fix.** Such a batch has the earlier run's horizon as its deadline. One that was acknowledged then counts as a duplicate, and any other fails the command. The progress file stores the shortest horizon of any run.

**Cost.** None.

**Tests.** `FileReplayerTest.repetitionThatAnOutageDelaysBeyondTheHorizonReportsDuplicates` and `sendsNothingAgainAfterTheHorizonWasRaised`.
