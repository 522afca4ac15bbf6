# A segment with sampled negatives is predicted too high

**Found by** a model tester. One in 100 negatives of one category was sent at the weight 100, and that category stayed at 2.8 times its rate. At the weight 10 it had 1.3. Release 0.2.0 has the same figures.

**Cause.** A weight is divided by its label's mean over all events, so such a negative stays heavy. Its own curvature shortens its step, while the positives take whole steps.

**Not fixed.** Limiting an event's curvature to that of a lower weight removes most of the bias. But a segment whose events are all heavy then oscillates. These are single runs of synthetic events, at 10 and at more events a step:

| Highest weight in the curvature | Sampled category over its rate, at 10 and 200 | Mean absolute log error of a segment of weight 100, at 10 and 2,000 |
|---|---|---|
| No limit | 2.60, 2.09 | 1.34, 0.28 |
| 4 | 1.83, 1.47 | 0.19, 1.89 |
| 1 | 1.16, 1.31 | 4.27, 1.34 |
| 1, only in the step of a row's bias | 3.15, 2.04 | Not run |

A step needs the row's expected weight instead of the event's own. That is untried, because a row's optimizer state has no room for it.

**Test.** `LateLabelLimitTest.aCategoryWhoseNegativesAreSampledAtOneIn100HasItsRate`, which is expected to fail.
