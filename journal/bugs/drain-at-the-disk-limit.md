# A trainer at a small `table.max_disk` could not be drained

- **Found by** the operator tester, a model, on real processes. The table was at its row capacity under steady traffic, and the drain stayed blocked.
- **Cause:** A replaced file keeps its space for 2 s, so some rewrites wait for it. Each such wait counted as a failed write, and [a drain waits while both disks fail](drain-between-two-failing-disks.md).
- **Fix:** A rewrite that the limit refuses counts as failed only if no replaced file awaits its deletion.
- **Cost:** A node that has outgrown its limit is reported as failing up to 2 s after its last successful write. The verdict still has the cause `table_memory_exhausted` during each wait.
- **Test:** `DiskPlacementTest.drainFinishesWhileWritesOnlyWaitForTheDeletionOfReplacedFiles`.
