# Other users displaced active demotions

**Found by** a model tester. On a shard for a million rows, 100 users lost their demotions after one swipe each of 200,000 others, although their rows stayed.

**Cause.** One limit of a user per ten rows covered all histories, and the idlest went first.

**Fix.** Users with and without demotions each have that limit. The former also get one per four rows of unused capacity, which is memory that every replica has.
Once the memory is full, a segment evicts from its idler half, first the users without demotions.

| Rejected | Reason |
|---|---|
| Never evicting a user with demotions | Users who leave after three skips would fill the memory, and nobody else's first two skips would last until her third. |
| No limit but the trainer's memory | A replica holds the demotions of all shards, and cannot evict them. |
| Keeping a demotion without its history | It has neither a clock for the TTL nor its remaining swipes, and snapshots store only histories. |

**What remains.** Demotions still end when they alone exceed their limit, or the idler half of a full memory.

**Cost.** While memory is free, a trainer keeps more histories: twice as many on a shard whose rows are at capacity. Each step sums the segments' sizes up to three times instead of once.

**Tests.** `SkipStoreTest.demotionsStayWhileTheShardHasCapacityForTheRowsOfAllUsers` and `demotionsUseTheCapacityThatTheRowsLeaveUnused`. In `SkipRetentionTest`: `usersWithoutDemotionsYieldTheirMemoryFirst`,
`idleUsersWithDemotionsLeaveHalfOfAFullMemoryToTheLatestUsers`, and `demotionsStayWhenTheirHistoriesExceedTheMemory`, which is expected to fail.
