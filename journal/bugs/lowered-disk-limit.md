# A lowered `table.max_disk` left no space for rewrites, and 0 stayed refused

The tables tester, a model, set the limit to 1.05 times a node's files, after which no node could write. It also shrank a model until no row was dormant, and 0 was still refused.

**Causes.** The check compared the limit only with the files. A file was rewritten only after more than 256 removals, so the last one of each segment stayed.

**Fixes.** A node records its limit in `dormant-rows/last-limit`, and a lower one must be one and a half times the files. An unchanged limit needs no margin, or a full node could not restart.
The owner rewrites a segment whose dormant rows are all removed, which deletes its file.

**Cost.** The first start after an upgrade has no record, and compares the limit only with the files.

**Tests.** `LocalDiskTest.refusesALoweredLimitWithoutSpaceForRewritesButNotAnUnchangedOne` and `TieredTableTest.segmentWhoseDormantRowsAreAllRemovedHasNoFile`.

**Open.** With the files gone, 0 is accepted [after a delay](disk-limit-below-a-checkpoint.md), even if no checkpoint has succeeded meanwhile. But a shard whose checkpoint or later steps have dormant rows still needs a disk to load, and waits with that error. Nothing is lost.
`DiskPlacementTest.modelThatHasJustShrunkIntoMemoryLoadsWithoutDisks` is expected to fail.
