# A viral clip missed its rate, and a burst after a failover restored too little

**Found by** a model's trials of the limit for late labels. A viral clip ended at 0.3 to 6.5 times its rate, and a new worker's burst restored a quarter of all rates.

**Causes.** A row that the clip shares with others often decided in its place. The clip was matched to its rate while all predictions were low, and then rose with them. Its likes came from users with high predictions.
A new worker knew no rate from before the outage.

**Fix.** A viral row decides first, relative to the other predictions and to its users' biases. From cluster version 2, the dense network sums its labels. [The design](../late-label-limit.md#viral-rows) has the figures and the failures.

**Cost.** 24 bytes per objective in the network, whose format is 6. Without late labels the predictions are unchanged.

**Tests.** In `LateLabelLimitTest`: `aBurstAfterAFailoverRestoresThePredictions`, `aViralClipHasItsRateAfterThePredictionsOfAllClipsHaveRecovered` and `aBurstOfLateLikesDuringFurtherImpressionsIsNoRiseOfTheRate`.
