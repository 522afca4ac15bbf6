# A coordinator's disk from another cluster outranked the intact ones (N1)

Found by the storage tester, a model. With one disk of an older cluster, both intact coordinators logged that their disks were old, and advised `tuvalu recover`. The foreign coordinator then led, and overwrote their metadata.

**Cause.** Election reports compared epochs and disk counters without asking whether they belonged to one cluster.

**Fix.** A report carries the creation time of the oldest top-level znode. Reports of another cluster neither
rank nor outdate a disk. A coordinator whose disk differs from a quorum of the others exits and leaves its data unchanged. Without such a quorum nobody is promoted,
even after an accepted loss.

The first version of this fix [left a case open](foreign-disk-with-another-root.md).

**Cost.** Twelve more bytes per election message, which earlier releases ignore. No stored format changes.

**Tests.** `VotingGuardTest.diskOfAnotherClusterNeitherOutranksNorOutdatesTheOthers` and `acceptedLossDoesNotChooseBetweenTwoClusters`.
