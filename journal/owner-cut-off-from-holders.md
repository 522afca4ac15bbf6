# An owner that the holders of its shard could not reach kept the shard (A1)

Found by a core tester, a model. With four replicas and `serving.copies` of 1 or 2, the holders of one shard were cut off from its owner. After 40 s, the shard had not moved, and
every replica returned `STALE`.

**Cause.** Only a majority of all replicas could make a trainer unresponsive, and the holders were no majority.

**Fix.** Most holders of any shard suffice. A holder counts only while it has one broken link, because one that is itself cut off would otherwise remove each owner in turn.
The rule ignores which shards the trainer has, so the symptom outlasts the move. A node now reports a link's timeout at once; with the periodic heartbeat, the simulated failover
for a single holder took 3.03 s.

**Cost.** One broken link to a shard's only holder moves all work of that trainer. A holder that reaches no trainer can cause one needless failover.

**Open.** Holders that cannot reach two trainers move nothing. `shardMovesToTheOnlyTrainerThatItsHolderReaches` is expected to fail; no fix was tried.

On real processes of an overloaded machine, reads were fresh again after 3.1 s with one holder, and after 4.7 s and 10.3 s with two. The simulation takes under 3 s; the cause of the difference is unknown.

**Test.** In `PartialFailureTest`: `ownerThatTheHoldersOfItsShardCannotReachLosesIt`, `ownerThatHalfOfTheReplicasCannotReachLosesItsShards` and `onlyHolderThatReachesNoTrainerLeavesNoneSlow`.
