# A killed first start made the logs wait for a replaced disk (V2)

- **Found by** the second storage tester, a model, in the fix of [K2](late-storage-node.md).
- **Symptom:** After a power loss, a storage node started on an empty disk, was killed while it waited for its predecessor's registration to expire, and started again. With every node running, recovery waited for the old bookie ID until `tuvalu recover --accept-loss`.
- **Cause:** Only the process that had found the disk empty knew that it was new. The next one removed the old member without recording it as replaced.
- **Fix:** The file `bookie/new-disk` is written before the disk's record, and deleted once the node is a member.
- **Cost:** Three more syncs in a disk's first start.
- **Test:** `ReplicationAuditIT.replacedDiskIsRebuiltAfterItsFirstStartIsKilled`.
