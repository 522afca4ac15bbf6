# A trainer with a full or absent disk kept its shards (T4, N2)

The tables tester and the core tester, both models, restarted a healthy trainer beside one that could not store dormant rows. The second one became
the owner, and retried its restore or waited in its replay. Nothing was trained, although the healthy trainer had returned.

**Cause.** Only an active owner reported its disk. The planner left a restoring owner alone, and took any complete copy for a usable one.

**Fix.** A trainer reports the shards that it can neither load nor replay, once a write has failed in the last 10 s or a backlog has seen no write
complete for 10 s. The planner gives such a shard to a trainer with a working disk, which loads the checkpoint if it must, and promotes no blocked standby
in place of a restoring owner.

**Cost.** One failed write during a restore can move the shard. A disk that hangs in a restore, before it has a backlog, is not detected.

**Tests.** `DiskPlacementTest.restartedTrainerReplacesAnOwner...`.

The original script later failed with "trainer-1 did not join". That trainer has no disk, so the planner now rightly gives it no sparse shard, and the script had waited for one in its status.
It passes when it waits for readiness instead, and passes unchanged with a full disk.
