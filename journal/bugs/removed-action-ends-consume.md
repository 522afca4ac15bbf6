# The removal of an action ended `consume` (G5)

**Found by** the fourth clients tester, a model. During a rolling restart that removed `share`, the command exited with 1 at a record with that action.

**Cause.** A batch was decoded with the earlier actions. An ingest node refused it, and `RecordSink` decoded a batch again only after a fence.

**Fix.** It [decodes and sends the records again](added-action-ends-consume.md) until the client has learned of the change. The records that are then invalid become dead letters, and the rest is saved.

**Cost.** None.

**Test.** `PartitionPipelineTest.recordWhoseActionIsRemovedDuringItsCallBecomesADeadLetter`.
