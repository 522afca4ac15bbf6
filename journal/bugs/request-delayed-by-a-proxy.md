# A request that a proxy delivered after the retry horizon took effect twice

**Found by** reading, during the fix of R1. It was then listed as an assumption, which weakened P2.

**Cause.** A request did not state its age, so one that arrived after the fingerprint of its retry had expired looked new.

**Fix.** Every write has an optional `deadline_unix_ms`, which the receiving node compares with its clock. The Java client, and so every command, sets it on each attempt. It reads each
ingest node's clock from that node's topology, so no two clocks need agree. The deadline is at most half a horizon ahead.

**Failed attempt.** One clock for the whole cluster. The simulation's clocks differ by up to an hour, so nodes refused writes, and 19 cases of `SlowNodeTest`,
`RackFailureTest` and `RoutingClientTest` failed.

**Cost.** One call to each ingest node every 10 s. Until a node's first response, and after a jump of its clock, it may refuse an attempt. Each attempt copies the request's header.

**No fix is possible** for a request without the field (the remainder of K22). Its late copy equals, byte for byte, a new request that the API must accept. Telling them apart takes either the
fingerprints of all time, which no memory holds, or a required field, which would refuse every released client.

**Tests.** `ConditionalRequestTest.attemptThatArrivesAfterItsDeadlineIsNotLogged` and `TuvaluClientTest.givesEachAttemptADeadlineByTheClustersClock`.
`LateRetryTest.logsARetryAfterTheHorizonOnce` shows the remainder, and is expected to fail.
