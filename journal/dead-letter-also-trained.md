# `consume` trained records that it had written to the dead-letter topic

**Found by** the clients tester, a model. An action was added while all ingest nodes restarted, and 14 of 185 dead letters were also in the model. The runbook's repair would train them twice.

**Cause.** Dead letters are written before their batch is sent. The takeover fenced that batch, and its records were valid when they were decoded again.

**Fix.** A repeated decoding [omits the batch's dead letters](replaced-action-ends-consume.md).

**Cost.** None.

**Open.** A consumer that ends or loses its partition between the two writes leaves those records to a successor, which does not know the dead letters. Kafka and the cluster share no transaction,
and the opposite order would lose records. These designs were compared with the code, and none was built:

| Design | Obstacle |
|---|---|
| The successor reads the dead-letter topic | A paused predecessor can write after that read. Existing principals may only write the topic. |
| A second source in the cluster announces the dead letters | The two sources can be in different partitions, so the announcement can fall between the successor's read and its batch. |
| A commit to the group announces them, which Kafka fences by generation | Only the polling thread can commit, and it blocks on pending batches. The metadata has 4,096 bytes, and another cluster in the group can overwrite it. |
| The batch stores its invalid offsets with the source's offset, and the dead letters follow | Correct, but it changes the API, the event log, checkpoints and snapshots, and each rewind, skip and repair must handle unwritten dead letters. |

An action that is in effect before its first record is [no longer affected](valid-records-became-dead-letters.md).

**Tests.** `PartitionPipelineTest.deadLetterIsNotTrainedWhenItsActionReplacesARemovedOne`. `deadLetterIsNotTrainedWhenItsRecordIsReadAgain` is expected to fail.
