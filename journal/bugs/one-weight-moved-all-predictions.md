# One event's weight moved all predictions

**Found by** a model that tested as a ranking engineer. After one like with the weight 1,000,000, the mean like prediction was 0.67 instead of 0.02, and 40,000 events later still 0.24.

**Cause.** The odds are corrected by the ratio of the labels' mean weights, and the event raised one mean a thousandfold.

**Fix.** A weight counts with at most 32 times its label's past mean in the means, and 1,024 times in the gradients. A common factor of all weights still has no effect, and the mean follows a lasting change exponentially.
The caps begin once a label has occurred 8 times. The metrics use the uncapped weights.

**The first fix was wrong.** It capped the gradients at 32 too. Another model tester sent one in 200 of a clip's negatives at the weight 200, and that clip was predicted at 0.026 instead of 0.005.

| Cap in the gradients | The sampled clip is within a factor of 2 | Predictions 2,000 events after a weight of 1,000,000 |
|--:|---|---|
| 32 | No: 7.5 times its rate | Within 25% |
| 256 | Yes | 1.5 times too high |
| 1,024 | Yes | 1.9 times too high |

No cap satisfied both cases. A lasting bias of ordinary sampling is worse than a brief one after an outlier, so the highest was chosen. Rare events whose weight is rightly above it still count for less.
Capping only the gradients of the dense network and of common rows is untried.

**Tests.** In `LateLabelLimitTest`: `aClipWhoseNegativesAreSampledAtOneIn200HasItsRate`, `predictionsAreCalibrated20000EventsAfterOneWeightOfAMillion`, and `oneWeightOfAMillionLeavesOtherPredictionsCalibrated`, which is expected to fail.
