# The test of the request budget failed on a saturated machine

**Found by** CI, in one run of about ten: not all of the 4,096 calls of `GrpcApiTest.refusesCallsBeyondTheBudgetButStillReportsStatus` reached the service.

**Probable cause.** The test sent them as one burst, and a connection whose backlog stays full for a second sheds calls, as documented. The run did not record the calls' errors.
A reviewer, a model, repeated the failure in three runs of three by pausing the JVM 30 times for 1.1 s. The server shed 46 to 121 calls, the client then throttled more, and no reservation leaked.
Under the same pauses, all calls that were sent in groups reached the service. A slow JVM without pauses shed none.

**Fix.** The test sends its calls in groups of the smallest backlog limit. Their number and its assertions are unchanged. The fixture's ingest calls have the timeout of its reads.

**Cost.** None.
