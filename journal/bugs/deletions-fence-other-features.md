# Deletions stall `consume` by the IDs of another feature (G3)

**Found by** the fourth clients tester, a model. User and clip IDs shared a range, and two threads deleted 1,000 inactive users per call. The consumer saved 500 of 99,000 records until they stopped.

**Cause.** A `SourceFence` has no table, so `SourceFences` compares its IDs with those of every feature.

**Fix.** A fence names its table, and applies only to the features that use it. Fences are never logged, so no stored format changes. No record had been dropped wrongly: a fence only makes the consumer
filter its batch again, and `DeletionFilter` compares by table.

**Cost.** The leader decodes a batch's columns while its sender has not observed the latest fence.

**Test.** `DeletionFenceTest.deletionFencesOnlyTheFeaturesOfItsTable`.
