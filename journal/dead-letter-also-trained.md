# `consume` trained records that it had written to the dead-letter topic

**Found by** the clients tester, a model. An action was added while all ingest nodes restarted, and 14 of 185 dead letters were also in the model. The runbook's repair would train them twice.

**Cause.** Dead letters are written before their batch is sent. The takeover fenced that batch, and its records were valid when they were decoded again.

**Fix.** A repeated decoding [omits the batch's dead letters](replaced-action-ends-consume.md).

**Cost.** None.

**Open.** A consumer that ends or loses its partition between the two writes leaves those records to a successor, which does not know the dead letters. Kafka and the cluster share no transaction,
and the opposite order would lose records. The successor would have to read the dead-letter topic, which was not tried.

**Tests.** `PartitionPipelineTest.deadLetterIsNotTrainedWhenItsActionReplacesARemovedOne`. `deadLetterIsNotTrainedWhenItsRecordIsReadAgain` is expected to fail.
