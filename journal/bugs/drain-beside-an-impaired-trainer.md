# A drain waited for a third trainer that received no copies

- **Found by** the operator tester, a model, on real processes. One of three trainers lost packets or was cut off from the storage nodes, and the drain of another never finished.
- **Cause:** A move waited for a new standby while any eligible trainer had the capacity, but only a stable trainer is given one.
- **Fix:** It waits only for a trainer that receives copies or has just joined. A new standby that cannot load on its failing disk still delays it, with the cause `drain_blocked`.
- **Cost:** The drained shards have no standby until the third trainer has recovered.
- **Tests:** `WriterPlacementTest.drainDoesNotWaitForASlowTrainerToBecomeAStandby`, `BlockedDrainsTest.drainIsBlockedWhileANewStandbyCannotLoadOnItsFailingDisk`.
