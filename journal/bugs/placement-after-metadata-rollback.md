# Running nodes ignored placements after a rollback of the metadata (S5)

Found by the storage tester, a model. After the coordinators were restored from a backup and repaired, the verdict was `no_controller`, and a killed ingest node was not replaced.

**Cause.** A node discards a placement whose version is not above its own, and the version was that of the restored znode.

**Fix.** A controller that hears of a higher version than a linearizable read returns has proof of a rollback. It stores the plan with the next multiple of 2^32 added to its
version, and with that version as every epoch, because running writers may have stored their epochs in the restored logs. The low 32 bits remain the znode's version.
The controller does this, and not `recover`, because only it hears from a node that was paused during the repair.

**Cost.** Every writer takes its log over once. A controller that is behind a node reads the placement once more. Controllers of earlier releases cannot write after such a jump.

**Test.** `ControllerTest.failsOverAfterRepeatedRollbacksOfTheMetadata`.
