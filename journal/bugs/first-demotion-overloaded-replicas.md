# The first demotion overloaded every replica

- **Found by** a model tester, at full size. When the first rows moved to disk, 30% of the requests were refused for 8 s. With a cache that grows gradually, freshness still exceeded 5 s for 40 s.
- **Cause:** All segments fill at the same time, and their owners then demoted eight rows for each new one. No warm-up had run the code for dormant rows.
- **Fix:** [A rate of 1.5, smaller first batches, and a warm-up on replicas](../first-demotion.md).
- **Cost:** A shard takes 14 times as long to free the 3% of its memory, and writes more files meanwhile. No format changed.
- **Tests:** `FirstDemotionTest`, and `DormantWorkloadTest` for the warm-up's workload.
