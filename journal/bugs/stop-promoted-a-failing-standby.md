# A stopping trainer gave a shard to the standby with the full disk

- **Found by** a developer, a model, on real processes. The trainer [waited](drain-onto-full-trainer.md#sigterm) until a third one had loaded the shard, which then stayed its standby.
- **Cause:** The first standby replaced an owner that had stopped or failed. The simulated test passed, because its standby was already blocked, which another rule corrects.
- **Fix:** The standby whose copy is in the best state replaces it, as in a drain.
- **Cost:** None.
- **Test:** `WriterPlacementTest.stopPromotesTheStandbyWhoseDiskWorks`.
