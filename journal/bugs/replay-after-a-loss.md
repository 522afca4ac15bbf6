# `replay` skipped the events that a repair or a return to older disks had lost

**Found by** a reviewing model, and shown on real processes: a horizon after `recover --accept-loss`, and after a backup had replaced the cluster's directory, it reported 2,000 duplicates and trained none.

**Cause.** The progress file counted as proof that the cluster still had the acknowledged batches.

**Fix.** The [incarnation](replay-into-a-copied-cluster.md) changes in both cases. It includes the epoch that each repair stores in `/loss-repaired`, which reaches the nodes in the controller's record of the storage nodes.

**Cost.** One more read of ZooKeeper per poll of the storage nodes. The incarnation changes about a second after the repair.

**Tests.** `RecoveryIT.runningIngestNodesKeepFingerprintsAndOffsetsWhenEveryStorageDiskIsLost` checks the change, and `FileReplayerTest` its effect.
