# A rate-limited `replay` could not resume after the horizon

**Found by** the clients tester, a model. A replay got SIGTERM 5 s after its last acknowledgement. After the retry horizon, it failed for a batch without a response.

**Cause.** Acknowledgements that arrived during the wait for the rate limit were recorded only after the next batch was sent.

**Fix.** The wait records them every 10 ms. A batch that is in flight when the process ends, or was acknowledged within that interval, still counts as sent without a response.

**Cost.** A waiting replay wakes 100 times per second.

**Test.** `FileReplayerTest.recordsAnAcknowledgementThatArrivesDuringTheWaitForTheRateLimit`.
