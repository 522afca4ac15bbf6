# A paused consumer counted a batch twice

**Found by** the clients tester, a model: `consume` reported 81 saved events for 41, and 20 dead letters for 10. Each event was trained once.

**Cause.** The consumer lost its partition, got it again, and read the records of a batch that was still pending. Both batches then saw their end as the source's offset.
A response also did not distinguish an own batch from that of another consumer.

**Fix.** The loss of a partition waits for the pending batches, as its revocation does. The response to a source's batch has `duplicate`, and a duplicate counts only if an attempt of this consumer may have saved it.

**Cost.** A consumer that has lost its partitions joins the group again only after its pending batches have ended. No format changes.

**Limit.** The cluster does not store who saved a range, so a batch that is resent while another consumer reads the partition may count in both or in neither.

**Tests.** `PollLoopTest.reassignedPartitionContinuesAfterThePendingBatchOfItsLostAssignment`, `PartitionPipelineTest.countsADuplicateOnlyIfItsOwnAttemptMayHaveSavedIt` and `SourceOffsetsTest.reportsARepeatedRangeAsADuplicate`.
