# `consume` made dead letters of records with a new action

**Found by** a tester, a model, as a lead, and shown on real processes. Six consumers were paused while an action was added. Records with it were produced once every ingest node accepted it. The consumers continued while the trainers and replicas were paused, and three made dead letters of all of them.

**Cause.** Records were judged by the client's cached topology, which is as old as its last contact with the cluster.

**Fix.** If a batch has an invalid record, the consumer reads an ingest node's topology, and decodes the batch again if the actions differ.

**Cost.** One call per batch with an invalid record. Without an ingest node, dead letters wait, as their batch already did.

**Tests.** `PartitionPipelineTest.trainsARecordWhoseActionIsNewerThanTheCachedTopology` and `TuvaluClientTest.fetchesAnAddedActionFromARunningIngestNode`.
