# A `replay` that sent nothing fixed the actions of later runs

**Found by** a tester, a model, by reading. If a run failed before its first batch and an action was then added, the next run with `--skip-invalid` still skipped that action's rows.

**Cause.** The [actions were recorded](replay-after-an-added-action.md) after the input was read, before the hashing and the checks for a legacy replay.

**Fix.** They are recorded directly before the first batch. A run refuses to send if a concurrent one has recorded other actions meanwhile.

**Cost.** None. A first batch without a response may have been saved, so its actions stay recorded.

**Tests.** `ReplayActionsTest.runThatFailsBeforeItsFirstBatchRecordsNoActions` and `refusesARunAfterAConcurrentOneHasRecordedOtherActions`.
