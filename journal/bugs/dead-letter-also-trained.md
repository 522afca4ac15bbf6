# `consume` trained records that it had written to the dead-letter topic

**Found by** the clients tester, a model. An action was added while all ingest nodes restarted, and 14 of 185 dead letters were also in the model. The runbook's repair would train them twice.

**Cause.** Dead letters are written before their batch is sent, and Kafka and the cluster share no transaction. The records were valid when they were decoded again:
by the same consumer after a fence, or by its successor after a kill or a rebalance.

**Fix.** The partition's leader decides. An empty batch at the source's offset first stores the invalid offsets as excluded, and fails if another consumer has passed them.
The dead letters follow, and then the batch. The leader fences a batch that does not list the excluded offsets of its range, and returns them. Its sender writes their dead letters, and omits them.

An exclusion only exists ahead of the source's offset, so no snapshot, rewind or repair has to handle unwritten dead letters. The API, the event log and the checkpoint each gain a list.

| Rejected design | Obstacle |
|---|---|
| The successor reads the dead-letter topic | A paused predecessor can write after that read. Existing principals may only write the topic. |
| A second source in the cluster announces the dead letters | The two sources can be in different partitions, so the announcement can fall between the successor's read and its batch. |
| A commit to the group announces them, which Kafka fences by generation | Only the polling thread can commit, and it blocks on pending batches. The metadata has 4,096 bytes, and another cluster in the group can overwrite it. |
| The dead letters follow the batch, which stores its invalid offsets | Snapshots, rewinds, skips and repairs would have to handle unwritten dead letters. |

**Cost.** One more append per batch with an invalid record. A consumer of release 0.2.0 does not pass an offset that a newer one has excluded.

**Tests.** `PartitionPipelineTest.deadLetterIsNotTrainedWhenItsRecordIsReadAgain` and the two tests after it, and the tests of exclusions in `SourceOffsetsTest`.
