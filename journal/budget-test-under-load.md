# The test of the request budget failed on a saturated machine

**Found by** CI, in one run of about ten: not all of the 4,096 calls of `GrpcApiTest.refusesCallsBeyondTheBudgetButStillReportsStatus` reached the service.

**Probable cause.** The test sent them as one burst, which took over 4 s in that run. A connection whose backlog stays full for a second sheds calls, as documented,
so the test depended on the machine's speed. The run did not record the calls' errors, and two runs on a slowed JVM did not repeat the failure.

**Fix.** The test sends its calls in groups of the smallest backlog limit. Their number and its assertions are unchanged. The fixture's ingest calls have the timeout of its reads.

**Cost.** None.
