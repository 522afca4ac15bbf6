# `replay` refused to resume in the last tenth of the retry horizon

**Found by** the second ingest tester, a model, by reading. FIL7 promises a rerun throughout the horizon.

**Cause.** The last tenth was a margin for the retries of a repeated batch, and with a short horizon those could exceed it.

**Fix.** A batch that an earlier run sent has that run's horizon as its `deadline_unix_ms`, so no margin is needed.

**Cost.** That deadline depends on the clocks of the replaying machine and the ingest nodes.

**Test.** `FileReplayerTest.resumesJustBeforeTheRetryHorizonWithThatDeadline`.

**Two limits that are no bugs.** FIL7 covers the same input within the horizon, and the manual states both.

- A changed input is another replay. U3 requires that: equal events at the start of two files may be two occurrences, and nothing in the files tells.
- After the horizon, only the progress file remembers a replay, and another machine lacks it. Keeping each replay among the cluster's sources would use up their limit, since those never expire.
