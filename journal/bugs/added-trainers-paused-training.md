# Added trainers paused training

- **Found by** a tester of the fixes, a model. Three trainers joined one whose table was full, and no event was visible for 11 to 17 s.
- **Cause:** With [the growth limit](trainer-outage-without-disks.md), the capacity rose as soon as they registered. The old owner's shards were then below the capacity and at that limit.
- **Fix:** The capacity rises only to what the current owners hold.
- **Cost:** A full table keeps evicting until its shards have moved, as in release 0.2.0.
- **Test:** `RowCapacityTest.addedTrainersRaiseTheCapacityWithoutAGrowthLimit`.
