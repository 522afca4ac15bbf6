# `up` failed in a directory on tmpfs

- **Found by** a model tester. The README's first command ended with `table.max_disk is set, but ... is not on a disk with direct, asynchronous I/O`, although nobody had set that key. Several distributions have `/tmp` on tmpfs.
- **Cause:** `up` divides the free space among its nodes, and passes each share as an explicit limit. A node refuses that where `auto` only warns.
- **Fix:** The launcher probes the node's directory as the node does, and passes no limit if it cannot have dormant rows.
- **Test:** `LifecycleIT.startsAReplicaWhoseDataDirectoryIsOnTmpfs`.
