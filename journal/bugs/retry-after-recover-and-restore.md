# A retry after `recover` and a restore trained twice

**Found by** the tester of the operator's tools, a model. After the loss of every storage disk, trainer and ingest node, a repair and the restore of a snapshot, all 20 retried batches were trained again.

**Cause.** The repair made a partition refuse batches only if a surviving shard may have trained those whose fingerprints are lost. The restore brings their effect back, without their fingerprints.

**Fix.** A surviving step bounds what a snapshot can have only if it is the latest of its shard. If no shard has such a step, the repair treats every lost entry as possibly trained.

**Cost.** After such a loss, the partitions refuse batches until the operator removes `#fingerprints-lost` or the horizon passes, even if no snapshot exists. With running ingest nodes, the retries get `DATA_LOSS` instead.

**Limit.** The repair needs evidence that the entries existed, which a partition has from its first checkpoint on. From cluster version 2, [the snapshot has the fingerprints](retry-on-a-restored-cluster.md), so the restore needs no such evidence.

**Test.** `DormantRecoveryIT.retriesAreRefusedAfterTheLossOfEveryShardAndFingerprint`.
