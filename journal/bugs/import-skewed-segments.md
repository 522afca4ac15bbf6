# An import of an exported file into a full table unloaded the replicas

- **Found by** the operator tester, a model, on real processes, with `import --allow-eviction`.
- **Cause:** An exported file is ordered by segment, and each new row evicted an idle one of any segment. The first segment nearly doubled, and [its pages stay allocated](oversized-restore-skewed-segments.md).
- **Fix:** In a table without disks, such an import keeps each segment within the count for which the capacity leaves memory, by evicting that segment's idlest rows.
- **Cost:** Those rows are the idlest of their segment, and not of the shard. A file whose IDs share few segments evicts rows before the shard is full. A step scans each segment in which it evicts.
- **Test:** `RowOperationTest.importInTheOrderOfTheSegmentsStaysWithinTheMemory`.
- **Later:** Since segments [reuse each other's pages](eviction-after-an-ordered-import.md), that limit applies only below 512 rows of capacity per segment.
