# A controller that could not reach the replicas was never replaced (A2)

**Found by** the third core tester, a model. The controller omitted every replica, so the Java client could not score.

**Cause.** A takeover for omitted nodes counted only ingest nodes and trainers.

**Fix.** Between controllers that reach equally many of those, the number of reachable replicas decides.

**Cost.** The replicas are first removed and then added again. One replica's broken link can move the controller.

**Test.** `PartialFailureTest.controllerThatIsCutOffFromTheReplicasIsReplaced`.
