# The Java client sent a saved request again after its fingerprint had expired

**Found by** the clients tester, a model. A batch was saved, its responses were lost, and the caller sent the same object after the horizon. It was trained twice if the first call had ended with `UNAUTHENTICATED`, or if
`ingest.retry_horizon` had been raised meanwhile.

**Cause.** `RetryHorizon` judged a call by its last attempt's error, and a request's age by the current horizon.

**Fix.** It also remembers a request that got a permanent error after more than one attempt, or `DATA_LOSS`, which can interrupt a deletion. The limit is the shortest horizon since the first attempt.

**Cost.** A request whose attempts were all refused, the last one permanently, also cannot be sent after the horizon. A copy of the object can.

**Tests.** `TuvaluClientTest.doesNotRepeatAWriteBeyondTheHorizonIfAnUnknownOutcomePrecededItsPermanentError` and `doesNotRepeatAWriteBeyondTheShortestHorizonSinceItsFirstAttempt`.
