# Kafka records that followed a deletion's response were dropped (K3)

**Found by** reading, and shown by the clients tester, a model: 50 of 50 records with paused trainers, and 2 of 50 without a fault.

**Cause.** A deletion was recorded with the time at which a trainer applied it.

**Fix.** The ingest node logs its own time with the announcement, and the deletion gets the same one, whichever attempt logs it. A shard still raises a time above
its previous one. That one was logged before this deletion's response, so the result stays before the response unless the ingest nodes' clocks differ.

**Cost.** Event log entries have format version 6. The cut still depends on the clocks of the ingest nodes and of Kafka's timestamps.

**Tests.** `DeletionFenceTest.recordsTheTimeOfTheCallWhileTrainersAreDown` and `DeletionCompleterTest`.
