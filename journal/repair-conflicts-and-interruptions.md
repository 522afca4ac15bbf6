# Two ways in which `recover` failed to finish

Both were leads of the storage tester, a model.

**A conflict on `/disks-ahead`.** The command failed once with `BadVersion`, because a restarting storage node reported its rollback while the command cleared the list. The rerun then accepted
nodes that were already running, which made them exit. Each change is repeated after a conflict, and removes only the node that it accepted. Test: `MetadataRollbacksTest`.

**A second interruption.** A repair stores a shard's step beside its log before it commits the checkpoint. A rerun replaced that step before it had committed its own checkpoint, so a second
interruption left rows with unknown watermarks. The rerun first commits the log of the earlier step. This was found by reading, and no test reaches the window.
