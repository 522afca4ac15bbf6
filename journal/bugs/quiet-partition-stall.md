# A quiet partition waited without a stall time

**Found by** the clients tester, a model. With the dead-letter topic deleted, a partition waited while `tuvalu_consumer_stall_seconds` stayed near 0.

**Cause.** The metric measured the polling thread, which blocks only at a partition's third pending batch.

**Fix.** It is at least the age of the oldest batch that is being saved. That also covers a snapshot's hold, an overload and repeated fences.

**Cost.** One clock read per batch.

**Test.** `PartitionPipelineTest.waitForTheDeadLetterTopicIsAStallWhilePollingContinues`.
