# Followers discarded their copies while the owner could not recover

**Found by** a tester, a model, on real processes. After a restore of the coordinators, the [retained copies](rollback-discards-trainer-copies.md) were discarded about 5 s later, with `Too far behind to replay`.

**Cause.** An owner admitted two replays before it knew its log's head, and refused the others with `OVERLOADED`. After 5 s of refusals a follower reloads, although it was not behind and had no donor.

**Fix.** The limit applies only once the head is known and the follower is behind it. Otherwise the call fails with the error of the head's read.

**Cost.** None, because the callers share that read.

**Test.** `ShardOwnerTest.refusesNoReplayAsOverloadedWhileItsHeadIsUnknown`.
