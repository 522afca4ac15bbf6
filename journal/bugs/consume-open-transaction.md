# Positions ignored records behind an open transaction (C3)

- **Found by** the clients tester, a model.
- **Symptom:** While another producer had an open transaction, `--skip-to TIME` skipped nothing and `--stop-at end` saved nothing, both with exit status 0.
- **Cause:** A `read_committed` consumer reports the last stable offset as the end, and finds no timestamp above it.
- **Fix:** Positions come from the admin client at `READ_UNCOMMITTED`. Records are still read at `read_committed`.
- **Cost and limits:** `--stop-at` waits until the transactions before its position have ended.
- **Test:** `ConsumeIT.failsWhenInterruptedBeforeTheStopPositionBehindAnOpenTransaction`.
