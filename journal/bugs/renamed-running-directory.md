# `up` in a renamed directory replaced the secret of its running nodes

**Found by** a model that read the fix of [copied directories](copied-directory-reaches-original.md), and shown on real processes. After `mv` of a running cluster's directory, `up` replaced `cluster-secret`, and `down` exited with 0 and stopped nothing.

**Cause.** A directory counted as a copy whenever its path differed from the one in `cluster.json`, and a copy has no processes.

**Fix.** A listed process also belongs to the directory that is its working directory, which follows a rename. `down` therefore stops it. `up` and `start` refuse while such a process runs, because it still uses the old path.

**Cost.** None.

**Test.** `DirectoryCopiesTest.renamedDirectoryKeepsItsSecretAndItsRunningNodes`.
