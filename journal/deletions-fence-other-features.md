# Deletions stall `consume` by the IDs of another feature (G3)

**Found by** the fourth clients tester, a model. User and clip IDs shared a range, and two threads deleted 1,000 inactive users per call. The consumer saved 500 of 99,000 records until they stopped.

**Cause.** A `SourceFence` has no table, so `SourceFences` compares its IDs with those of every feature.

**Open.** No fix was tried. The fence needs the features of its table, which changes the event log's format. `DeletionFenceTest` shows the stall, but not with this trigger.
