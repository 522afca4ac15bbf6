# A restarted node started in an empty mount point

Found by a model tester, in the unreleased fix of failed writes.

**Symptom.** Write errors made the three storage nodes' file systems read-only, and the nodes restarted and waited. After `umount`, `e2fsck` and `mount`, every acknowledged
batch was lost, in both runs (95 and 118 batches).

**Cause.** A waiting process has no open file, so `umount` succeeds. The mount point then passed the write probe. The node started there as a new disk, declared its old one
replaced, and wrote the new identity onto the old disk once that was mounted again.

**Fix.** A process that has seen its directory's lock file passes that fact to its restart, which waits for the file. Holding the directory open would have been simpler, but
makes `umount` fail. A mount point that has an earlier node's files is still taken for the disk.

**Test.** `CoordinatorFailedWriteIT.restartedNodeWaitsForItsUnmountedDisk`. Storage nodes call the same function.
