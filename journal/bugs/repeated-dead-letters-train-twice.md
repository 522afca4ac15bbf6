# Consuming the dead-letter topic trains a record once per copy

**Found by** the clients tester, a model. A consumer got SIGKILL while it wrote the dead letters of 2,500 records with an unknown action. After that action was added, a `consume` of the dead-letter topic trained 687 of them twice, and 793 in a second run.

**Cause.** Dead letters are written at least once: a successor cannot tell which excluded records were copied, so it copies all. Each copy has its own offset, and the cluster deduplicates by offset alone.

**Open.** No fix was written, because none of these is both small and safe:

- A set of origins in the consumer's memory is lost at a restart or a rebalance.
- A highest trained offset per origin would drop valid records. Copies are not in the order of their origins, and a truncation or a recreated topic reuses offsets.
- A stored set of origins needs a new format, and has no bound.
- A Kafka transaction cannot commit together with the cluster's offset. It would need its own record of progress in Kafka, and further permissions.

The manual says how to drop the repeats by their headers.

**Test.** `PartitionPipelineTest.trainsARepeatedDeadLetterOnce`, expected to fail.
