# A trainer with a full or absent disk kept its shards (T4, N2)

The tables tester and the core tester, both models, restarted a healthy trainer beside one that could not store dormant rows. The second one became
the owner, and retried its restore or waited in its replay. Nothing was trained, although the healthy trainer had returned.

**Cause.** Only an active owner reported its disk. The planner left a restoring owner alone, and took any complete copy for a usable one.

**Open.** A trainer must report the shards that its disk blocks, and the planner must reassign them.

**Tests.** `DiskPlacementTest.restartedTrainerReplacesAnOwner...`, which are expected to fail.
