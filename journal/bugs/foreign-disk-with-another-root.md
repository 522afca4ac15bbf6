# A foreign coordinator disk with another metadata root still led (V1)

Found by the second storage tester, a model, in the [fix of N1](foreign-coordinator-disk.md). A coordinator on the disk of a cluster with another `storage.metadata_root` led, and overwrote both intact ones.

**Cause.** A disk's identity was the creation time of the configured root. That disk lacked the root, and a disk without an identity matches every cluster.

**Fix.** The identity is the creation time of the oldest top-level znode. A disk that has served for less than a second still has none.

**Cost.** None beyond that of the first fix.

**Test.** `GuardedQuorumPeerTest`.
