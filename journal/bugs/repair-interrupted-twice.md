# A second interruption of `recover` left rows with unknown watermarks

A lead of the storage tester, a model, found by reading.

**Cause.** A repair stores a shard's step beside its log before it commits the checkpoint. A rerun replaced that step before it had committed its own checkpoint.

**Fix.** The rerun first commits the log of the earlier step.

**Cost.** One more commit in a rerun.

**Test.** `DormantRecoveryIT.checkpointSuppliesTheRowsWithoutATrainer` interrupts a repair after that commit, and the rerun before it.
