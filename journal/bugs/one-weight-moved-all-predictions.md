# One event's weight moved all predictions

**Found by** a model that tested as a ranking engineer. After one like with the weight 1,000,000, the mean like prediction was 0.67 instead of 0.02, and 40,000 events later still 0.24.

**Cause.** The odds are corrected by the ratio of the labels' mean weights, and the event raised one mean a thousandfold.

**Fix.** In the gradients and in the means, a weight counts with at most 32 times its label's past mean. A common factor of all weights still has no effect, and the mean follows a lasting change exponentially.
The cap begins once a label has occurred 8 times.

**Cost.** Rare events whose weight is rightly over 32 times the mean count for less than it says. The metrics use the uncapped weights. A cap of 64 doubled the like predictions for a few steps
if the event was alone in its step.

**Tests.** `LateLabelLimitTest.oneWeightOfAMillionLeavesOtherPredictionsCalibrated`.
