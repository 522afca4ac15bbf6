# Skip records outlived their user's row

**Found by** two model testers. A user who returned just after her row's expiry had her old demotion again, as did 293 of 400. After a restore into a new cluster that lasted for up to a whole TTL.
A user whose row had been evicted got her demotion back too, but not after a restore, because a snapshot attaches records to rows.

**Cause.** Records had their own expiry and eviction. A missing row only hid them, and the next swipe continued the old history.

**Fix.** The step that creates a user's row replaces her history by that step's swipes, or removes it. However the row ended, its records never apply again; their own scan only frees the memory.
The step carries the replacement as a whole record, which the previous release also applies after the swipes, so the fix needs no cluster version.

**Cost.** A lookup in the step's own table of swipes per new user, and one in the histories if she has no swipe in that step. Replicas do no additional work.

**Tests.** `SkipStoreTest.aNewRowEndsTheRecordsOfItsPredecessorOnEveryCopy`. In `SkipRecordTest`: `userWhoReturnsDirectlyAfterHerExpiryHasNoDemotions`,
`restoreIntoANewClusterKeepsTheIdleTimesOfRecords` and `evictedUsersHaveEqualDemotionsWithAndWithoutARestore`.
