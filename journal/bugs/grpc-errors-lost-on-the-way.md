# Two kinds of gRPC errors did not reach the caller

A model tester found both by reading, and the tests confirmed them. Neither fix touches a successful call.

## A message above 8 KiB

- **Cause:** The message travels in a header, and a client discards headers above 8 KiB. The Java client reported a retryable `UNAVAILABLE` instead of the error's code.
- **Fix:** The server truncates the percent-encoded message at 7 KiB, between two code points.
- **Test:** `GrpcApiTest.preservesTheCodeAndTheStartOfAnErrorAboveTheHeaderLimit`.

## An unknown code in a batch of scores

- **Cause:** The Java client threw on a code that it lacks, which only a newer release can send. That attempt and the later ones of its batch never completed.
- **Fix:** The attempt fails as `INTERNAL`, with the code's name in its message.
- **Test:** `ScoreBatcherTest.completesEveryAttemptOfABatchWithAnUnknownErrorCode`.
