# The replacement of an action ended `consume`, and trained dead letters

**Found by** the breaker tester, a model. One change removed `share` and added `buy`, while records had both. The command exited with 1, and some `buy` records were both dead letters and trained.

**Cause.** `RecordSink` waited for a decoding with more invalid records, but the change made others valid. Those had been written to the dead-letter topic already.

**Fix.** A repeated decoding omits the batch's dead letters, so any invalid record in it is a new one.

**Cost.** None. A consumer that reads the records again after a kill or a rebalance learns those dead letters [from the cluster](dead-letter-also-trained.md).

**Test.** `PartitionPipelineTest.deadLetterIsNotTrainedWhenItsActionReplacesARemovedOne`.
