# A resumed `replay` saved scattered batches after an action was removed

**Found by** the clients tester, a model. A replay was interrupted, `share` was removed, and the same command failed with only `"share" is not one of`. It had saved some later batches and not others.

**Cause.** The input was validated with its [recorded actions](replay-after-an-added-action.md), and ingest refused each batch with the removed one while others were in flight.

**Fix.** If an unacknowledged event has a removed action, the command sends nothing. The error names the action, which must be added until the replay has finished.

**Second fix.** Even `--skip-invalid` could not finish without the action. The command cannot omit those events, because that would change the fingerprints of batches that may have been saved.
It now names the removed actions in `skipped_actions`, and ingest omits their events after it has computed the fingerprint.

**Cost.** One field in the API. Without `--skip-invalid`, one more pass over the events after a removal.

**Tests.** `ReplayActionsTest.sendsNothingWhileTheActionOfARemainingEventIsRemoved` and `resumedReplaySkipsTheEventsOfARemovedAction`, and `BatchEncoderTest.omitsTheEventsOfASkippedActionAndKeepsTheIdentity`.
