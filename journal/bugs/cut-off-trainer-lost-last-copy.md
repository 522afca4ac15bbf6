# A cut-off trainer lost the last copy of a shard

**Found by** a model, by reading, and shown in the planner.

**Cause.** A trainer that stalled on an unreadable delta log for `controller.replica_grace` counted as cut off, and lost its assignments at once. No other trainer could restore the shard, and `recover` needed that memory.

**Fix.** It stays a standby of each shard that it has loaded, until the new owner reports an active writer.

**Cost.** Its memory is freed later.

**Test.** `WriterPlacementTest.cutOffTrainerKeepsItsCopyUntilTheNewOwnerWrites`.
