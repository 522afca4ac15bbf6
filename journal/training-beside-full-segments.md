# Events after an interrupted restore or a partial import exceeded the memory

- **Found by** the operator tester, a model, on real processes without disks. A restore was killed at 44%, events created rows, and it was run again. Two of four shards then had no standby, also after a restart. So it was after an import of the first lines of each shard of an export.
- **Cause:** Both fill only the first segments. The shard is below its capacity, so training added rows to those, and [their pages stay allocated](oversized-restore-skewed-segments.md).
- **Fix:** While a restore is incomplete, a [full segment evicts](eviction-after-an-ordered-import.md) even below the capacity. The next restore replaces every row.
- **Cost:** Events during a restore that nearly fills the table can displace restored rows slightly before the shard is full. The command reports those evictions.
- **Test:** `RowOperationTest.trainingDuringAnIncompleteRestoreKeepsARestoredSegmentWithinItsPartOfTheCapacity`.
- **Open:** After an import, the same rule would lose rows far below the capacity, so I left it out. A fix must free and move a segment's pages, which I did not try. `RowOperationTest.trainingAfterAPartialImportKeepsEachSegmentWithinItsPartOfTheCapacity` is expected to fail.
- **Another trigger (open):** A tester, a model, imported a whole export, lowered `table.max_rows` to a fifth, and raised it again. The evictions had emptied the first segments, and new IDs then exhausted the memory of both replicas.
