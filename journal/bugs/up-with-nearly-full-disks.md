# `up` failed for a working cluster with nearly full disks (J4)

**Found by** the operator tester, a model. After `down` at 95% of the row capacity, `up` exited with 1 and `Cannot write the dormant rows`. The cluster worked 10 s later.

**Cause.** A loading copy can rewrite files faster than their predecessors are released, and then retries the write. `up` took any error of a loading copy for a lack of memory.

**Fix.** Only a shard that does not fit in memory ends the wait. The progress lines and the timeout's message quote a disk error.

**Cost.** With a permanent disk error, `up` fails only after `--timeout`.

**Test.** `NodeProbeTest.ignoresAFailedDiskWriteOfALoadingCopy`.
