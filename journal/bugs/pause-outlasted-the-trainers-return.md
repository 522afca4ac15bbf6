# A pause of training outlasted the trainers' return

Found by the cluster simulation, in one of 2,048 seeds.

**Symptom.** One trainer had inherited 10 of 12 shards, so the growth limit paused training. It was still paused 15 s after the last fault, although another trainer had current copies of six of those shards.

**Cause.** `OwnerBalancer` waits until no move is running and the standby has all its copies. At that seed's `catch_up.donor_rate` of 16 KiB, the moves took longer.

**Fix.** While a shard is at the growth limit, a standby with a current copy takes over from any owner that has at least two shards more. Each such exchange interrupts a shard, and a later move can undo it.

**Test.** `RowCapacityTest.pauseEndsWhileTheReturnedTrainerStillLagsInOneShard`.
