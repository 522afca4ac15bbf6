# A batch that names many dormant rows stops training (T2)

The tables tester, a model, sent one batch that named 100,000 dormant rows to trainers whose disks gave 3,000 reads per second. Nothing was trained
in 120 s, although the disks were saturated.

**Cause.** A pull has a timeout of 2 s whatever its size, and is then repeated from the start. Only a direct-mapped cache keeps the rows that it has read.

**Fix.** The first attempt keeps its 2 s, so a failover is no slower. A pull that has outlasted them is repeated with 6 ms more per key, and ends
early once the placement shows that its peer has failed.

**Cost.** An overdue pull from a peer that is cut off from this trainer alone, without a standby, waits for that longer timeout.

**Test.** `SlowDiskPullTest`.
