# A drain moved all work to a node that could not reach the storage nodes

- **Found by** a tester, a model, on real processes. One of two trainers was cut off from the storage nodes, and the verdict became `healthy` once its probation had ended. A drain of the other exited with 0, and training stopped.
- **Cause:** A draining node kept its work only while every other node was draining too. A storage stall was a symptom only while the node had logs.
- **Fix:** A draining ingest node or trainer keeps its work while no other can write logs. A stalled node without work is listed as not ready.
- **Failed attempt:** Keeping that node slow restarted its probation, so its work returned 15 s after the repair.
- **Cost:** Such a drain waits.
- **Test:** `MembershipChangeTest.drainWaitsWhileTheOnlySuccessorIsCutOff`.
