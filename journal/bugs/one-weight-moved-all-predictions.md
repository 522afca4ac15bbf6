# One event's weight moved all predictions

**Found by** a model that tested as a ranking engineer. After one like with the weight 1,000,000, the mean like prediction was 0.67 instead of 0.02, and 40,000 events later still 0.24.

**Cause.** The odds are corrected by the ratio of the labels' mean weights, and the event raised one mean a thousandfold.

**Fix.** A weight counts with at most 32 times its label's past mean in the means, and 8 to 1,024 times in the gradients. A common factor of all weights still has no effect, and the mean follows a lasting change exponentially.
Until a label has occurred 8 times, the other label's mean stands in if it is higher. Before that addition, a model tester's outlier among the first likes doubled the predictions for 20,000 events.
No cap applies until the network has counted 8 events of either label. The metrics use the uncapped weights.

**The first fix was wrong.** It capped the gradients at 32 too. Another model tester sent one in 200 of a clip's negatives at the weight 200, and that clip was predicted at 0.026 instead of 0.005.

| Cap in the gradients | The sampled clip is within a factor of 2 | Predictions 2,000 events after a weight of 1,000,000 |
|--:|---|---|
| 32 | No: 7.5 times its rate | Within 25% |
| 256 | Yes | 1.5 times too high |
| 1,024 | Yes | 1.9 times too high |

No fixed cap satisfied both cases.

**The second fix.** Sampled events recur, and an outlier does not. A worker's cap starts at 8, rises to twice the heaviest event that has counted, up to 1,024, and halves in 131,072 batches.

| After a weight of 1,000,000 | Cap of 1,024 | Rising cap |
|---|--:|--:|
| Synthetic likes 2,000 events later, six seeds | 1.55 to 1.89 times their rate | 0.94 to 1.18 |
| KuaiRand's likes directly after it, alone in its step | 30 | 1.09 |

Capping the error instead of the weight was rejected, because it biases a segment whose events all have one high weight. A heavy event that a worker sees less than once in an hour or two counts with 8 to 16 times the mean.
An outlier among recurring heavy events counts with twice their weight.

The test of the sampled clip took one measurement, which was 0.7 to 8.6 in six seeds before this fix and 0.2 to 3.2 after it. It now averages 60, with the same seed and limits.
That mean is 1.5 to 11 in six seeds before the fix and 1.7 to 5.7 after it, which is [another bug](sampled-segment-overpredicted.md).

**Tests.** In `LateLabelLimitTest`: `aClipWhoseNegativesAreSampledAtOneIn200HasItsRate`, `predictionsAreCalibrated20000EventsAfterOneWeightOfAMillion`, and `oneWeightOfAMillionLeavesOtherPredictionsCalibrated`.
