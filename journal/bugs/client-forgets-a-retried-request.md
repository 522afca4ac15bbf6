# After a successful retry, the Java client sent a failed request beyond the horizon

**Found by** the clients tester, a model. A batch failed with `UNAVAILABLE`, one caller retried it successfully, and another sent the same object after `ingest.retry_horizon`. It was trained twice.

**Cause.** `RetryHorizon` removed a request's first attempt at its success, although all callers of an `EventSender` batch share the request.

**Fix.** The entry stays for as long as a caller keeps the request.

**Cost.** The late caller gets `INVALID_ARGUMENT` for a batch that is saved.

**Test.** `TuvaluClientTest.doesNotRepeatAWriteBeyondTheHorizonAfterASuccessfulRetry`.
