# A batch of 8,192 events was visible in part (H7)

**Found by** the history tester, a model, with 1.5 GB heaps and one of two trainers down.

**Cause.** A worker's share of the heap was divided among four batches in flight, so a failover lowered the batch size below the published limit.

**Fix.** The number of batches in flight falls first. The size falls only if the share holds less than one batch, which with the default schema and 1.5 GB takes over 14 workers on one trainer.

**Cost.** A worker with little heap overlaps fewer batches.

**Test.** `TrainerBudgetTest`.
