# The test of the request budget failed on a saturated machine

**Found by** CI, in one run of about ten: not all of the 4,096 calls of `GrpcApiTest.refusesCallsBeyondTheBudgetButStillReportsStatus` reached the service.

**Cause.** The test sent them as one burst, which took over 4 s in that run. A connection whose backlog stays full for a second sheds calls, as documented,
so the test depended on the machine's speed. The run did not record the calls' errors.

**Fix.** The test keeps fewer calls in transit than the smallest backlog limit. Its number of calls and its assertions are unchanged.

**Cost.** None.
