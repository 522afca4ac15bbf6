# Evictions after an import or a restore unloaded the replicas

- **Found by** the operator tester and a developer, both models, on real processes. An exported file was imported, and events with new IDs then filled the table. Both replicas discarded a shard, also after a restart. After a restore, the trainers lost standbys.
- **Cause:** The rows are written one segment after another, so they also become the idlest in that order. Evictions emptied the first segments while new rows spread evenly, and the last segments [outgrew their memory](oversized-restore-skewed-segments.md).
- **First fix:** A training step took its evictions first from the segments that it would grow beyond their part of the memory. Those rows need not be among the shard's oldest 3%, so it traded the outage for lost rows.
- **Fix:** A segment releases the pages after its last row, and the table's other segments reuse them. When a step's insertions would exceed the pages of the capacity, `SegmentCompactor` relocates the last rows of sparse segments to their free positions. Relocations are part of the step, and apply before its insertions. An oversized index shrinks. Evictions follow the shard's order.
- **Cost:** Version 3 of the row column. A replica's page no longer [spans 32 segments](../table-layout.md), because one crowded segment would keep the pages of all. In one run each of `PeakTableBenchmark 30000000 12` on a loaded machine, a replica's update went from 65 to 75 ns, its lookup from 104 to 121 ns, and its memory from 54.2 to 52.1 bytes per row. A step with relocations has no activations, and one that relocates an expired row makes the expiry scan run a whole cycle.
- **On real processes:** After an import and half a capacity of new IDs, up to 49% of a shard's rows preceded an evicted one in the file. With the fix it is 11%, in six segments, probably because the rows of one operation have one update time. Replicas stayed within 90% of their memory, also after a partial import.
- **Kept:** An [oversized restore](oversized-restore-skewed-segments.md) still limits each segment. Without that, it lost the snapshot's newest rows, because later segments get later update times.
- **Tests:** `RowOperationTest.trainingAfterAnImportInTheOrderOfTheSegmentsEvictsAmongTheOldestThreePercent`, `SegmentCompactorTest`, and a case of `AtomicReadStressTest`. The tests that bounded each segment's rows bound the table's bytes, and keep the former bound for small segments.
- **Open:** Below 512 rows of capacity per segment, the partly filled pages of uneven segments exceed the spare memory, so the first fix still applies there. Reserving those pages would lower the capacity of stored clusters. `RowOperationTest.trainingAfterAnImportIntoSmallSegmentsEvictsAmongTheOldestThreePercent` is expected to fail.
