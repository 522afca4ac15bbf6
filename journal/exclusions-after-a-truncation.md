# Excluded offsets outlast a truncation of Kafka's log

**Found by** a tester of the clients, a model. A consumer ends after it has excluded invalid records, and Kafka truncates them but no saved record. Valid records at those offsets then become dead letters.

**Cause.** An exclusion has no leader epoch, and only a truncation below the source's offset is detected.

**Open.** No fix was attempted. It needs an epoch per exclusion in the event log, the checkpoint and the API. The records are in the dead-letter topic.

**Test.** `PartitionPipelineTest.trainsAValidRecordThatReplacesAnExcludedOneAfterATruncation` is expected to fail.
