# Rows of a backlog seemed to be evicted early

- **Found by** a model, in one run on real processes. Trainers without disks were [lost and returned](trainer-outage-without-disks.md) under traffic at the row capacity, and 31 rows were missing at about 80% of their expected retention.
- **Reproduction:** Four trainers, 8 shards of 33,216 rows, one partition, and outages of three or four trainers under sequential new IDs. In one of five rounds, 62 rows were missing at 75% to 94% of their retention. In the worst, 62% of a shard's remaining rows had been sent before a missing one. With four partitions, and a backlog of about the capacity, nearly all had. The capacity never fell in the statuses that I read.
- **Likely cause:** A backlog is trained in steps of up to `trainer.step_size`, which is most of such a small shard. The rows of one step have one update time, so they are equally idle. With `trainer.step_size = 32KiB`, the worst of three rounds was 7%. I did not compare the evicted rows' update times.
- **No fix:** The manual says from when idle time counts. A step of the default size is under 3% of a shard of a few million rows. An order within a step would need a time per event in the gradients.
- **Test:** `RowOperationTest.rowsOfOneLargeStepAreEvictedInTheOrderOfTheirEvents` is expected to fail.
- **Related leads:** A lone trainer exceeded a growth limit of 24,128 rows by at most 42, at 84% of its memory. Since segments [reuse each other's pages](eviction-after-an-ordered-import.md), a restore of 96% of the capacity under light traffic evicted no row.
