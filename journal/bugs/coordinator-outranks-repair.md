# A returning coordinator undid a repair (S3)

Found by the storage tester, a model. After `recover --accept-loss` from a backup, the third coordinator returned with its own disk. It could not join,
and after the next restart its metadata replaced the repaired one. 50 of 100 batches were lost.

**Cause.** The repair continued with the backup's epoch and disk counters. The returning disk was higher in both, so it ranked first and made the
repaired disks look old.

**Fix.** A repair of the metadata makes the coordinators elect a leader whose epoch is at least the number of seconds since 2020. ZooKeeper's own order
then ranks every earlier disk last, and the snapshot that such a disk receives is newer than all its files. A counter from an earlier epoch no longer
marks a disk as old.

A generation number in `disk-record` was rejected. Two repairs from one backup would choose the same number, and ZooKeeper would still refuse a leader
with a lower epoch.

**Cost.** One more election per repair. The machine that runs `recover` needs a clock that is later than that of any earlier repair.

**Tests.** `VotingGuardTest.counterFromBeforeARepairDoesNotOutdateARepairedDisk`, and `MetadataRecoveryIT.storageNodesAcceptABackupOfTheCoordinators`.
