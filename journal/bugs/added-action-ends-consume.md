# The addition of an action could end `consume`

**Found by** a tester, a model, by reading.

**Cause.** The client can learn of an action from another role before an ingest node has it. That node refused the batch, and `RecordSink` only waited for a record to become invalid, as after a [removal](removed-action-ends-consume.md). After 5 s it failed without having sent the batch again.

**Fix.** After the error for an unknown action, the records are decoded and sent again every 250 ms, until both sides have the same actions. Any other `INVALID_ARGUMENT` ends the command at once.

**Cost.** The consumer recognizes that error by its message.

**Tests.** `PartitionPipelineTest.retriesABatchUntilTheIngestNodesHaveItsAddedAction`, and `SourceOffsetsTest.refusesAnUnknownActionWithTheErrorThatConsumersRetry` for the message.
