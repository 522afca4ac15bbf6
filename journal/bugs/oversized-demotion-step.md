# A step's demotions exceeded a ledger entry (T1, R3, Q3)

The tables tester and the review tester, both models, lowered a nearly full shard's memory capacity, by enabling disks or adding a smaller
node. The next batch of new IDs ended the owner with `entry has 68186631 bytes`, then its standby, and both again at every restart.
The operator tester, a model, reached it by upgrading a cluster of 0.1.0 at 72% of its memory, because `table.max_disk = auto` reserves some of that memory (Q3).

**Cause.** Each segment above its peak that gained a row demoted its whole excess, and demoted rows are part of the step.

**Fix.** A step has a budget of 8 MiB of demotions, plus one row for each that it inserts. A segment at its peak reserves a part of the budget
with its first new row. Once none is left, such a segment's new rows go straight to disk, so no segment grows beyond its memory. The oversized step
was never stored, so a cluster in the crash loop only needs the new build.

Two other parts of a step had no bound, and have one too: dormant rows that expire share the limit of 32,768 tombstones, and a replaced range drops
at most 262,144 of them per step.

**Cost.** A large excess takes several steps with new rows. Until then, some new rows start on disk.

**Tests.** `TieredTableTest.demotesInBoundedStepsAfterTheMemoryCapacityFalls` and `expiresDormantRowsInBoundedSteps`.
