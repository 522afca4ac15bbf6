# A worker kept its model settings after a rolling change

- **Found by** a tester, a model, by reading. On real processes, after `features.category.responsive` became true, 50 of 100 runs of skips had no reaction. With the fix all had one.
- **Cause:** `BatchPipeline` reused batches that were built with the earlier settings.
- **Fix:** It discards an idle batch whose settings differ.
- **Cost:** One comparison per idle batch when a batch starts.
- **Test:** `WorkerTest.computesWithChangedModelSettings`.
