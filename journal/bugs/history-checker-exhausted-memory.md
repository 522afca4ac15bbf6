# The history checker's clusters exhausted the memory of CI

- **Found by** CI, on a slow host. The kernel killed `SeededRunTest`, and no cluster of the checker became ready.
- **Cause:** The nodes' ZGC heaps took 75 GB of 125, while five simulation JVMs, which usually end earlier, still had 32 GB.
- **Fix:** `scripts/test-history` starts those heaps small and gives them a soft limit. Their maximum, and so every budget that derives from it, is unchanged.
- **Cost:** The checker's nodes collect garbage more often, under the same time limits.
