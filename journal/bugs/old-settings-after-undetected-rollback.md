# A rollback that no storage disk revealed kept an old TTL

**Found by** a model, from the code, and shown on real processes. After the coordinators' backup, a TTL rose from 8 s to 30 days and a trainer was removed. Every node restarted,
the coordinators from that backup and the storage nodes empty. After `recover`, the rows of all ten new batches expired.

**Cause.** `recover` [reported a rollback](old-settings-after-rollback-and-restart.md) only if a storage node had refused the metadata, which an empty one never does. The removed trainer counted with its old value.

**Fix.** A repair that misses all three storage disks of an entry assumes a rollback.

**Cost.** After such a repair, missing members do not count for the shared settings until they return. If no trainer or ingest node survived, the partitions [refuse batches](retry-after-rollback-and-restore.md).

**Limit.** A restore of all coordinators and storage nodes from one instant needs no repair, and equals a power loss at that instant. The backup's members then count with its values, and the verdict names the difference.

**Test.** `DormantRecoveryIT.retriesAreRefusedAfterTheLossOfEveryShardAndFingerprint` checks that the placement is superseded.
