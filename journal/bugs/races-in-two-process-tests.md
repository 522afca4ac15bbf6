# Two process tests depended on the machine's speed

**Found by** a reviewer, a model, who read them.

| Test | Cause | Fix |
|---|---|---|
| `StorageDrainIT.repeatedDrainWaitsForTheThirdCopyOfALedgerThatTheFirstHasMoved` | After a drain of at least 3 s, it waited for four writable nodes. Only three remain once the killed node's session of 5 s has expired. | It waits until that node is missing. |
| Five tests of `ConsumeIT` | Their cluster has a retry horizon of 2 s, and the client fails a deletion or an update of sources that takes longer. | After that error alone, they repeat a deletion, and an update that had no effect. The test of a deletion has the short horizon again. |

**Cost.** None. CI starts one cluster fewer.
