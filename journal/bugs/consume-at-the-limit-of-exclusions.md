# `consume` can retry forever at the limit of exclusions

**Found by** a model that read the code. A unit test shows it against a fake cluster with a limit of 1. It was not reproduced on real processes.

**Cause.** A partition of the cluster stores at most 262,144 exclusions, and releases them when their source passes them. A batch needs all of its exclusions, at most 50,000, before it advances.
If interrupted batches have nearly filled the limit, and each of their successors has more invalid records than still fit, every one gets `OVERLOADED`, and none releases any.

**Fixed** by [replacing the exclusions](../dead-letters-once.md). Before that, the consumer would have had to tell this refusal from other overloads and split its batch.
Nothing is lost, the stall time grows, and `sources --set` or `--remove` releases a source's exclusions.

**Test.** `SourceOffsetsTest.refusesOnlyGrowthAtTheSizeLimitUntilASourceReportsItsRejectedRecords`.
