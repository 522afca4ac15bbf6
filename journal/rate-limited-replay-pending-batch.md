# A rate-limited `replay` cannot resume after the horizon

**Found by** the clients tester, a model. A replay got SIGTERM 5 s after its last acknowledgement. After the retry horizon, it failed for a batch without a response.

**Cause.** By reading: acknowledgements that arrive during the wait for the rate limit are recorded only after the next batch is sent.

**Open.** No fix was tried, and no test shows it.
