# Evictions after an import or a restore unloaded the replicas

- **Found by** the operator tester and a developer, both models, on real processes. An exported file was imported, and events with new IDs then filled the table. Both replicas discarded a shard, also after a restart. After a restore, the trainers lost standbys.
- **Cause:** The rows are written one segment after another, so they also become the idlest in that order. Evictions emptied the first segments while new rows spread evenly, and the last segments [outgrew their memory](oversized-restore-skewed-segments.md).
- **Fix:** In a full table without disks, a training step takes its evictions first from the segments that it would grow beyond their part of the memory. Their number is unchanged.
- **Cost:** Those rows are the idlest of a sample of at least 256 rows of their segment, and need not be among the shard's oldest 3%. Random IDs rarely reach that limit, which is four standard deviations above the mean.
- **Test:** `RowOperationTest.trainingAfterAnImportInTheOrderOfTheSegmentsKeepsEachWithinItsPartOfTheCapacity`.
- **Open:** `RowOperationTest.trainingAfterAnImportInTheOrderOfTheSegmentsEvictsAmongTheOldestThreePercent` is expected to fail. No fix was tried. Freeing the emptied segments' pages would not suffice: on a replica, 32 segments share each page, so one crowded segment keeps the pages of all.
