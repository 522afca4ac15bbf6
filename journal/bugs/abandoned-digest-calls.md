# Abandoned digest calls made the status return 429 for a minute (X4)

**Found by** the stress tester, a model, with 500 calls for a future version whose callers disconnected.

**Cause.** A digest kept its part of the administrative budget until its timeout of 60 s.

**Fix.** A disconnect fails the call, which releases the reservation, ends the job and cancels its timer.

**Cost.** None. Such a call counts as an `UNAVAILABLE` error.

**Tests.** `AbandonedRequestTest.endsTheDigestOfAnHttpClientThatHasDisconnected`, and the same for gRPC.
