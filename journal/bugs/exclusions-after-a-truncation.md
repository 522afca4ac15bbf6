# Excluded offsets outlasted a truncation of Kafka's log

**Found by** a tester of the clients, a model. A consumer ended after it had excluded invalid records, and Kafka truncated them but no saved record. Valid records at those offsets then became dead letters.

**Cause.** An exclusion named only an offset, and only a truncation below the source's offset is detected.
The excluding call also stored the leader epoch of its range's end with the offset of its start, which weakened that detection.

**Fix.** An exclusion has a CRC32C of the record's timestamp and value. The leader keeps each checksum of an offset, and fences a batch until it lists them all, so a dead letter is still never trained.
The consumer omits only the records that match. A leader epoch would not do, because a restored Kafka reuses epochs. The excluding call keeps the stored epoch.

**Cost.** Four bytes per exclusion, and a list in the API. The event log entry has version 7, the fingerprint checkpoint 5, and the protocol 5.
An exclusion that was stored without a checksum matches every record. Another matches one replacement in 2^31.

**Tests.** `PartitionPipelineTest.trainsAValidRecordThatReplacesAnExcludedOneAfterATruncation` and the test after it, and
`SourceOffsetsTest.batchMustListEachChecksumOfAnOffsetAfterFailoverFromLogOrCheckpoint` and the test after it.
