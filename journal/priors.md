# Wide schemas and rare objectives

More features made the model worse. With 26 features without signal, a new model's log loss was 12% above a constant's. On KuaiRand
with 14 features, follow, comment and forward were 6%, 9% and 20% above it. A rate of 0.001 was predicted 19 times too high at 20,000
events a step. The guess was "priors that ignore the number of pairs". That was the largest cause, and one of several.

All figures are predict-then-learn through `Evaluator`, from a scratch copy of the model with a switch per change, one seed each. A
pair such as 0.618/+3.2 is the AUC and the percentage by which the log loss is below the best constant's. Differences under 0.0005 of AUC are noise,
and for follow and forward (about 290 and 200 positives) those under 0.02. The constants were chosen on these sets, KuaiRand included.
The sets of `WideSchemaTest` and `BaseRateTest` were written afterwards.

| Name | Events |
|---|---|
| K4, K8, K13, K14 | KuaiRand with four IDs; the selected features; those with history and recent activity; 14 features and five objectives |
| W | 100,000 events with biases and five favorite categories per user; further objectives have rates of 0.02 and 0.0014 |
| F | `SyntheticFeeds.generateFeed` with seven useful features, 200,000 events |
| T | The workload generator, 20,000 rows, 400,000 events, 200 a step |
| U | A rank-4 interaction of users and clips without biases, 500,000 events |
| A | An independent logit per author and category, 200,000 events |
| D | 100 users and 40 clips whose effects are redrawn every 100,000 of 600,000 events |

A number after a letter is the feature count, reached with skewed random IDs of 8 to 100,000 values.

| | W4 | W30 | F7 | F30 | T4 | T30 | U4 | U30 | K4 | K8 | K13 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 0.618 | 0.567 | 0.717 | 0.666 | 0.751 | 0.694 | 0.686 | 0.571 | 0.6992 | 0.7221 | 0.7265 |
| After | 0.619 | 0.616 | 0.719 | 0.714 | 0.756 | 0.751 | 0.683 | 0.638 | 0.6995 | 0.7244 | 0.7309 |

## Many features

Each row adds to those above it. Some changes for rare objectives came in between, so a row's gain is given against its own control.

| Change | Gain in W30 | F30 | T30 | Notes |
|---|---|---|---|---|
| Pair scales start at `4 / n` | 0.025 | 0.032 | 0.032 | The square root gains 0.004 less. |
| Bias scales start at `sqrt(4 / n)` | 0.009 | 0.010 | 0.010 | Alone it gains 0.005 to 0.011. Exponents to 1 add up to 0.002, and cost rare objectives; 0.75 was taken. |
| The memory grows with the event count, with dithered evidence | 0.000 | 0.001 | 0.000 | K8 gains 0.0012 to 0.0015. |
| A pair scale's variance grows with its value | 0.008 | 0.002 | 0.000 | Useless pairs had drifted around 0.06. Without the limit of 0.2, U4 loses 0.008. |
| The minimum bias scale is 0.01, not 0.05 | 0.000 | 0.001 | 0.000 | |
| The overlap of the scales excludes its sampling part | 0.001 | 0.002 | 0.004 | 465 independent scales on 64 events had measured an overlap of about 8. |
| An embedding's damping follows its pair scales | 0.000 | 0.003 | 0.004 | A30 gains 0.005, and T4 loses 0.0007. |
| No `embedding_decay` | 0.000 | 0.000 | 0.001 | It served the reaction to skips that changed embeddings. |
| A category's `initial_norm` is 1, not 2 | 0.000 | 0.000 | 0.004 | So did this. T4 gains 0.004. |
| Pair scales start at `(4 / n)^1.15` | 0.001 | -0.001 | -0.001 | A real trade-off: at 1.25, T30 loses 0.002 and U30 0.016. |

Tried without success:

- **Pair scales that follow the two bias scales.** The bias scales find the useful features early, but three forms of this changed W30, F30 and T30 by at most 0.001.
- **An embedding variance times `4 / n`.** W30 gains 0.010, and A30 falls from 0.81 to 0.61. KuaiRand shows nothing of that.
- **Full scales for the first four features.** U30 gains 0.04 and F30 loses 0.004. It would make the order of `model.features` matter.
- **An `initial_norm` of 0.5 for every feature.** F30 loses 0.010, and A30 0.075.
- **A smaller dense variance for wide models:** at most 0.0005.
- **Less damping,** as for four features and 10 for the scales, gains 0.008 on T30, but gives up the bound for hot rows. The two damping changes above gain as much.

## Rare objectives

The log loss below a constant's, in percent, each row adding to those above:

| Change | K4: follow alone | K4: follow, comment, forward among five |
|---|---|---|
| Before | 1.4 | 1.8, 0.4, -2.5 |
| The base rate from label counts (`BiasWarmup`) | 3.1 | 2.9, 1.2, -0.5 |
| A longer dense memory for rare objectives | 3.4 | 3.3, 1.9, -0.1 |
| Each objective's share of a row's evidence | 3.7 | 4.0, 2.1, -0.3 |
| A longer bias memory for rare objectives | 3.9 | 4.0, 2.1, -0.2 |

The warm-up took the mean prediction over the rate from 18.9 to 0.95 at 20,000 events a step. The share gains the common objective
0.001 of AUC: its evidence had been averaged with that of four rare ones. The same longer memory for embeddings cost D 0.004, and was dropped.

With all that and smaller initial scales, K14's forward was still at -3.4, and useless features had bias scales up to 3.7. The first guess was a random walk,
and a tenth of the variance did hide it. The cause was systematic: every safeguard shortened the steps that held a positive, and none of the others.

| Change | K14: follow, comment, forward | W30 at a rate of 0.02 | Mean over a rate of 0.001, 14 features |
|---|---|---|---|
| Control | 5.7, 1.5, -3.4 | 0.508/-1.3 | about 0.8 |
| Only: scales use the exact curvature, not the bound `abs(error) / 4` | 5.4, 1.5, -3.1 | 0.576/+0.5 | 0.85 |
| Only: a row's bias applies that bound to the summed error above 2 | 5.8, 1.6, -2.9 | 0.507/-0.8 | 1.00 |
| Both, and a higher limit on a scale's change in small steps | 7.9, 2.9, -0.6 | 0.578/+0.5 | 1.03 |
| A bias scale's variance of 0.2, not 1 | 7.2, 2.6, -0.1 | 0.580/+0.7 | 1.01 |
| The warm-up starts at the first event, not the tenth | 7.2, 2.8, 0.3 | 0.581/+0.7 | |
| The variance is `0.06 + 0.3 * scale^2`, and the exponent 0.75 | 7.7, 2.9, 0.2 | 0.582/+0.7 | |

A first batch of 500 skips of one clip looks like a rare label, and the warm-up would leave the clip's rows nearly unchanged. Waiting for the first
positive fixed that, and was wrong: with batches of 200, a delay of 10 and 30 features, the rows absorbed the base rate, and the mean prediction
overshot to 780 times the rate. Now only a batch with few IDs on one side waits, and that case gives 0.90.

## What remains

- U30 is 0.045 below U4, and U4 lost 0.003. Two features without effects of their own give the scales nothing to find early.
- W30's objective with 140 positives is 1% above a constant's log loss, and W4's 0.1%.
- After a jump of the rate from 0.001 to 0.3, at 2,000 events a step and a delay of 10, the excess log loss of the next 100 steps is 0.61,
  where it was 0.23. The 100 after those have 0.012. The likely cause is the global bias's longer memory. With 30 features and a jump to 0.1, it fell from 0.21 to 0.16.

## On a cluster

Three trainers replayed KuaiRand's first 200,000 events with K14's schema, and a replica scored the next 4,000. The first objective had an AUC of 0.727.
The mean predictions over the training rates were 0.96, 0.98, 0.96, 0.99 and 1.12.

## Speed

Thread CPU time per event through `Evaluator`, on a saturated machine, four warm runs each, old and new at the same time. T4 took 2.4 to 3.5 us
before and 2.6 to 3.2 us after. With 14 features and 1,000 events a step, it took 5.2 to 6.6 us before and 5.2 to 8.0 us after. The medians differ by
under 1%, and the noise would hide a change of 10%. The forward pass is unchanged.
