# An interrupted `consume --stop-at` exited with 0 (C2)

- **Found by** the clients tester, a model.
- **Symptom:** Ctrl-C during the runbook's `consume --stop-at FIRST_BAD` gave exit status 0, so a `set -e` script went on to `--skip-to`, which skipped about 90% of the good records.
- **Cause:** The poll loop ended in the same way for a signal and for the stop position.
- **Fix:** With `--stop-at`, the command exits with 1 and says so unless it has seen every partition at its stop offset. `--skip-to` is stored before the first poll, so a status of 0 also proves the skip.
- **Cost and limits:** A signal in the last second before the stop position can give 1 although everything is saved. A second run then exits with 0.
- **Test:** `ConsumeIT.failsWhenInterruptedBeforeTheStopPositionBehindAnOpenTransaction`.
