# After a restart of the cluster, `replay` was "too late" within the horizon

**Found by** the clients tester, a model. After replays that alternated between two machines, and `down` and `up`, 3 of 6 reruns failed with `It is too late`, under 5 minutes into a horizon of 1 h.

**Cause.** The progress file has no time for [another machine's batches](replay-after-another-machines.md), so they are never sent again. A new incarnation may lack them, so they were not skipped either.

**Fix.** In that state the replay looks up the acknowledged batches, and skips those that the cluster knows. It still fails for an absent one, which may have expired or been lost.

**Cost.** One more pass over the input in that state, with a check for each acknowledged batch.

**Tests.** `FileReplayerTest.resumesTheReplayOfAnotherMachineAfterARestartOfTheCluster`, and `refusesAnAcknowledgedBatchOfAnotherMachineThatANewIncarnationDoesNotKnow` for the absent batch.
The tester saw a similar error once after an interruption between two unsaved batches. The [record of the lookup](replay-resumed-at-a-gap.md) covers that case: `resumesBetweenTwoUnsavedBatchesOfAnotherMachine`.
