# An owner that the holders of its shard could not reach kept the shard (A1)

Found by a core tester, a model. With four replicas and `serving.copies` of 1 or 2, the holders of one shard were cut off from its owner. After 40 s, the shard had not moved, and
every replica returned `STALE`.

**Cause.** Only a majority of all replicas could make a trainer unresponsive, and the holders were no majority.

**Fix.** Most holders of any shard suffice. A holder counts only while it has one broken link, because one that is itself cut off would otherwise remove each owner in turn.
The rule ignores which shards the trainer has, so the symptom outlasts the move. A node now reports a link's timeout at once; with the periodic heartbeat, the simulated failover
for a single holder took 3.03 s.

**Cost.** One broken link to a shard's only holder moves all work of that trainer. A holder that reaches no trainer can cause one needless failover.

**Test.** In `PartialFailureTest`: `ownerThatTheHoldersOfItsShardCannotReachLosesIt`, `ownerThatHalfOfTheReplicasCannotReachLosesItsShards` and `onlyHolderThatReachesNoTrainerLeavesNoneSlow`.

## The failover took up to 10 s

A tester, a model, measured 3.1 s, 4.7 s and 10.3 s on real processes. The simulation gave 9.8 s once the holder's stream had timed out twice in the preceding 30 s.

- **Cause.** Only a failed stream started the probes of its link, and a stream's timeout grows to 10 s while timeouts recur.
- **Fix.** A stream reports its peer after 1.25 s of silence, whatever its timeout. A node also probes an owner whose heads are 400 ms late, so a holder that follows a relay takes part.
- **Cost.** One ping per node for an owner that stalls, and for each of its standbys.
- **Test.** `PartialFailureTest.ownerThatItsHoldersCannotReachLosesItsShardWithin3Seconds`.

## A holder that could not reach two trainers became stale

- **Cause.** Such a holder accuses no trainer, and nothing moved its shards.
- **Fix.** It counts as degraded, and its shards move to the other members of its serving group. The removal of a copy now ends the reads that wait for its steps, which had kept the simulated time at 3.007 s.
- **Cost.** The move loads the shards, so large ones take longer than 3 s. A group without free capacity keeps them where they are.
- **Test.** `PartialFailureTest.shardMovesToTheOnlyTrainerThatItsHolderReaches`.
