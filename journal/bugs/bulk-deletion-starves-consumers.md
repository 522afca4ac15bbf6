# A bulk deletion of unrelated IDs stopped all training from Kafka (D3)

**Found by** the third clients tester, a model: calls of 5,000 IDs stalled a consumer for 19 s. After 1.2M IDs its records were older than the record of deletions, which ended it.

**Cause.** A call of over 4,096 IDs, or every 4,096th ID, fenced every batch up to the latest deletion. The next such fence came before the consumer had read the record again.

**Fix.** A leader keeps the IDs of each fence for 30 s, up to 2M with four partitions, and drops the oldest fence first. A consumer therefore has that long to read the record, and larger calls keep their IDs.

**Cost and limits.** Up to 64 MiB of heap per ingest node for 30 s, and a deletion sends its IDs to every partition, at most 8 MiB in all. Both limits are divided by the partitions, so with over 20 of them the largest calls
are still general fences, and a stream of those can still stall a consumer. So can a flood that outruns the retained IDs. That remainder would need an incremental read of the record.

**Rerun.** On real processes, 3.5M unrelated IDs in calls of 5,000 stalled a consumer for at most 1.2 s. When each of 300 back-to-back calls also named users of the newest records, it stalled for 20 s, and calls of 50,000 then ended it.

**Tests.** `SourceFencesTest` and `DeletionFenceTest.bulkDeletionFencesOnlyItsIds`.

## The remainder: every read was outdated at its end

A deletion that fences a batch makes its consumer read the record again, and the next deletion arrived during that read. A leader now delays new fences for a starved source, by up to 1.5 s each.
That covers general fences too, changes no format, and also protects `replay`.

| Option | Verdict |
|---|---|
| The leader removes the deleted IDs from the batch, or returns them | It has no IDs for a general fence, and no event times. It also needs new messages. Not built. |
| The consumer halves a fenced batch | One record per read in the worst case. Not built. |
| A longer delay | A forwarded call times out after 2 s, and its sender then reports the leader as failed. |
| Delay only after a second refusal in a row | Built, and it passed the simulation. On real processes the deletions had overloaded the trainers, so the first read took 11 s, in which the record overflowed. |
| **Also delay while a refused source has not returned for 1 s** | Chosen. It slows the deletions until the trainers have caught up. |

In these runs on a local cluster, two threads deleted back to back for 30 s per size. Each call also named 20 users of the newest records. Other work kept the load average of the 32 cores above 100, and each column is one run.

| IDs per call | Longest stall before | With the second refusal only | Now | Calls before | Calls now | Slowest call now |
|--:|--:|--:|--:|--:|--:|--:|
| 100 | 0.5 s | 2.5 s | 2.3 s | 921 | 509 | 1.7 s |
| 5,000 | 6.6 s | 11.1 s, then an exit | 3.7 s | 915 | 241 | 1.6 s |
| 50,000 | 10 s, then an exit | | 3.1 s | | 104 | 2.0 s |

**Cost.** A deletion can wait twice, at its announcement and at its markers. A connector that stops directly after a refusal, or waits for absent trainers, slows deletions for 30 s.
A consumer that lags by more deletions than the record holds still exits, because it cannot filter.

**Tests.** `DeletionFenceTest.batchIsSavedBeforeAStreamOfDeletionsTruncatesTheRecord` and the three after it. It replaces two expected failures: one awaited each deletion between a read and its batch, which no delay can
satisfy, and one required fences with IDs at 32 partitions. Both of its cases fail without the delay.
