# A bulk deletion of unrelated IDs stopped all training from Kafka (D3)

**Found by** the third clients tester, a model: calls of 5,000 IDs stalled a consumer for 19 s. After 1.2M IDs its records were older than the record of deletions, which ended it.

**Cause.** A call of over 4,096 IDs, or every 4,096th ID, fenced every batch up to the latest deletion. The next such fence came before the consumer had read the record again.

**Fix.** A leader keeps the IDs of each fence for 30 s, up to 2M with four partitions, and drops the oldest fence first. A consumer therefore has that long to read the record, and larger calls keep their IDs.

**Cost and limits.** Up to 64 MiB of heap per ingest node for 30 s, and a deletion sends its IDs to every partition, at most 8 MiB in all. Both limits are divided by the partitions, so with over 20 of them the largest calls
are still general fences, and a stream of those can still stall a consumer. So can a flood that outruns the retained IDs. That remainder would need an incremental read of the record.

**Rerun.** On real processes, 3.5M unrelated IDs in calls of 5,000 stalled a consumer for at most 1.2 s. When each of 300 back-to-back calls also named users of the newest records, it stalled for 20 s, and calls of 50,000 then ended it.

**Tests.** `SourceFencesTest` and `DeletionFenceTest.bulkDeletionFencesOnlyItsIds`. `bulkDeletionFencesOnlyItsIdsWith32Partitions` is expected to fail.
