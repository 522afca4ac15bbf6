# A resumed `replay` saved scattered batches after an action was removed

**Found by** the clients tester, a model. A replay was interrupted, `share` was removed, and the same command failed with only `"share" is not one of`. It had saved some later batches and not others.

**Cause.** The input was validated with its [recorded actions](replay-after-an-added-action.md), and ingest refused each batch with the removed one while others were in flight.

**Fix.** If an unacknowledged event has a removed action, the command sends nothing. The error names the action, which must be added until the replay has finished.

**Open.** The replay cannot finish without the action. Omitting those events, or sending another action with the same label, would change the fingerprints of batches that may have been saved.
Checking the original batch first does not suffice: after the action's return, a repetition would not find the changed batch, and would train its events twice.

**Cost.** One more pass over the events after a removal.

**Test.** `ReplayActionsTest.sendsNothingWhileTheActionOfARemainingEventIsRemoved`. `resumedReplaySkipsTheEventsOfARemovedAction` is expected to fail.
