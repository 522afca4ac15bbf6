# A repeated `replay` trained twice after an action was added (P3)

**Found by** the clients tester, a model. A file with `0` and `1` as its actions was interrupted after 3,500 events, the action `comment` was added, and the
same command trained those events again, with status 0.

**Cause.** `1` stands for the first positive action, whose name is in the input's hash and in each fingerprint. With `--skip-invalid`, the actions also decide
which rows are hashed, so any added or removed action could have the same effect.

**Fix.** `ReplayActions` records the first run's actions beside the progress, under a hash of the files' bytes. A repetition reads the input with them, and says so.
A fixed name for `1` would not cover skipped rows, or clusters without the default actions.

**Cost and limits.** One more read of the input. Without that record, as on another machine or for files that were saved again with other bytes, the actions must be unchanged.

**Test.** `ReplayActionsTest`.
