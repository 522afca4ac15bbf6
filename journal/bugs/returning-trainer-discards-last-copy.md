# A trainer that returned after its grace discarded the last copy of a shard

**Found by** the core tester, a model, from the code, and shown in the simulation. Both holders of a shard were paused for longer than `controller.replica_grace` while the stored shard was unreadable. On their return they discarded it.

**Cause.** A trainer removed every copy that the placement did not assign to it, although the new owner had recovered nothing.

**Fix.** It keeps a complete copy while the placement's record lists an outage of that shard, so `recover` can still read it.

**Cost.** That copy's memory until an owner writes, unless a shard that the trainer must own needs it.

**Test.** `UnassignedCopyTest.copiesOutlastTheGraceOfTheirTrainersUntilTheOwnersWrite`.
