# Late labels did not raise a clip whose rate rose

**Found by** a model tester, before the limit for late labels was released. A clip's like rate rose from 2% to 20%, and 10,000 impressions later it was predicted at 0.083. The previous release gave 0.196.

**Cause.** The limit compared the predictions with the row's lifetime rate, so it took the rise for a burst.

**Fix.** A higher rate that has lasted through four intervals of the row's swipes replaces the lifetime rate. [The design](../late-label-limit.md#a-rising-rate) has the figures. An old clip still follows late.

**Cost.** About 100 bytes for each of a worker's 4,096 cached rows per objective with late labels. Without late labels the new rate is never read.

**Tests.** `LateLabelLimitTest.aClipWithLateLikesFollowsARiseOfItsRate`, and `aBurstOfLateLikesDuringFurtherImpressionsIsNoRiseOfTheRate` against the opposite mistake.
