# A power loss made a repeated `replay` train its events twice

**Found by** the clients tester, a model, by reading. It was shown on real processes by discarding the unsynced content of the state files, and repeating the command after the retry horizon.

**Cause.** The files with the progress, the actions and the order of the files were never fsynced. Neither was the output of `export` before its rename.

**Fix.** Each is synced, the state files with their directories. The progress is synced before each batch and at the end.

**Cost.** One `fdatasync` per 500 events, so a disk that takes 10 ms for it limits a replay to 50,000 events/s.

**Test.** `ReplayDurabilityTest`. The sync of `export` has none.
