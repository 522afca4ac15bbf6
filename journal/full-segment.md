# IDs that share one segment can exceed its capacity (the remainder of X1, open)

**Found by** the stress tester, a model, by reading. A unit test shows it; it was not run on a cluster.

**Cause.** A segment holds 2^31 divided by `table.segments` rows, and at most 2^24. `StepEncoder` limits only the shard's rows, so `Segment.appendRow` throws while the step is applied.
Random IDs fill the segments evenly, but chosen ones need not.

**Not fixed,** for lack of time. The encoders should omit a new row whose segment is full, as they do at the shard's limit.

**Test.** `FullSegmentTest.appliesAStepWithMoreKeysThanTheirSegmentHolds`, expected to fail.
