# The removal of an action ended `consume` (G5)

**Found by** the fourth clients tester, a model. During a rolling restart that removed `share`, the command exited with 1 at a record with that action.

**Cause.** A batch was decoded with the earlier actions. An ingest node refused it, and `RecordSink` decoded a batch again only after a fence.

**Fix.** After `INVALID_ARGUMENT`, it decodes the records again for up to 5 s, because the client learns of the change later than the node. Once further records are invalid, they become dead letters, and the rest is sent.

**Cost.** Any other `INVALID_ARGUMENT` ends the command 5 s later. If an earlier attempt was saved before the removal, a record can be both trained and a dead letter.

**Test.** `PartitionPipelineTest.recordWhoseActionIsRemovedDuringItsCallBecomesADeadLetter`.
