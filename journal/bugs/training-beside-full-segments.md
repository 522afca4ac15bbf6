# Events after an interrupted restore or a partial import exceeded the memory

- **Found by** the operator tester, a model, on real processes without disks. A restore was killed at 44%, events created rows, and it was run again. Two of four shards then had no standby, also after a restart. So it was after an import of the first lines of each shard of an export.
- **Cause:** Both fill only the first segments. The shard is below its capacity, so training added rows to those, and [their pages stay allocated](oversized-restore-skewed-segments.md).
- **Fix:** Segments [reuse each other's pages](eviction-after-an-ordered-import.md). Below 512 rows of capacity per segment, a full segment evicts even below the capacity while a restore is incomplete. The next restore replaces every row.
- **Cost:** In such a small table, events during a restore that nearly fills it can displace restored rows slightly before the shard is full. The command reports those evictions.
- **Tests:** `RowOperationTest.trainingDuringAnIncompleteRestoreStaysWithinTheMemory` and `trainingAfterAPartialImportStaysWithinTheMemory`.
- **Open:** After an import into such a small table, the same rule would lose rows far below the capacity, so I left it out. `RowOperationTest.trainingAfterAPartialImportIntoSmallSegmentsStaysWithinTheMemory` is expected to fail.
- **Another trigger:** A tester, a model, imported a whole export, lowered `table.max_rows` to a fifth, and raised it again. The evictions had emptied the first segments, and new IDs then exhausted the memory of both replicas.
