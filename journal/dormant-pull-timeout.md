# A batch that names many dormant rows stops training (T2)

The tables tester, a model, sent one batch that named 100,000 dormant rows to trainers whose disks gave 3,000 reads per second. Nothing was trained
in 120 s, although the disks were saturated.

**Cause.** A pull has a timeout of 2 s whatever its size, and is then repeated from the start. Only a direct-mapped cache keeps the rows that it has read.

**Open.** The pull needs a timeout that grows with its keys, without delaying the failover of a large batch.

**Test.** `SlowDiskPullTest`, which is expected to fail.
