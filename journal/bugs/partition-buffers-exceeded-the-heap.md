# Fixed buffers per partition exceeded the heap

- **Found by** a model tester. With 128 partitions and a heap of 1 GB, a backlog ended a trainer at every start. With 64, ordinary traffic ended the ingest node that led them all.
- **Cause:** Each worker took 4 MiB of entries, each leader kept 16 MiB, and each partition 4 MiB of summaries, whatever the heap.
- **Fix:** Those sizes are now maxima. The workers' windows share a sixteenth of the heap, and follow the placement. An ingest node's windows share an eighth, and its summaries a sixteenth. A leader's message exceeds the worker's credit only with a single entry.
- **Cost:** A leader with over 16 partitions per 2 GB of heap reads a lagging worker's entries from the ledgers sooner. No format changed.
- **What remains:** Every window holds at least one entry, so hundreds of partitions with batches of megabytes still need a heap for one batch each.
- **Tests:** `TrainerBudgetTest.eventWindowsTakeAtMostASixteenthOfTheHeap` and `IngestSettingsTest`, which check only the division of the heap.
