# `recover` ignored the trainers that had joined after the coordinators' backup

**Found by** a model, from the code, and shown on real processes. Four trainers replaced the two of the backup, with `controller.startup_grace = 40s`. `recover` then stored every shard empty, although each had two running copies, and reported them as lost.

**Cause.** It asks the trainers and ingest nodes of the stored placement. That lists the backup's members until a controller plans, and a controller first waits a startup grace for those that are missing. The default grace of 5 s is only 2 s shorter than the command's wait for the storage nodes.

**Fix.** `recover` waits for the first plan after a rollback. The logs are locked meanwhile, so the [backup's settings](old-settings-after-rollback.md) also end before any write.

**Cost.** Up to one startup grace. If no controller plans, the command continues after twice the sum of that grace and `controller.replica_timeout`.

**Test.** `ControllerTest.storedViewAfterARollbackHasTheNodesThatJoinedSinceTheBackup`.
