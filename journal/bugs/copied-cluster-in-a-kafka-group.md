# A cluster and its copy each trained half of a topic

**Found by** a reviewing model, and shown on real processes: with one consumer each in the same group, both clusters lacked 200 of 400 records for as long as both consumers ran.

**Cause.** `ClusterAssignor` grouped the members by the cluster ID, which a copy keeps.

**Fix.** It groups them by the ID and the [incarnation](replay-into-a-copied-cluster.md). A consumer joins the group again when that changes.

**Cost.** One rebalance after a restart of the coordinators or a repair. Until it ends, two consumers of a cluster can read one partition, whose offset in the cluster still admits each record once.

**Test.** `ConsumeIT.trainsAllPartitionsAndAnAddedOneBesideTheConsumerOfAnotherCluster`, whose other member now has the cluster's own ID.
