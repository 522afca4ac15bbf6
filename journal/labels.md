# Amounts, late labels and ranking

A model that acted as a ranking engineer could not predict watch time, and had no place for a like that follows the swipe. Its workarounds, pairs of weighted
events and label-only events, distorted the predictions.

The figures are predict-then-learn results of `tuvalu evaluate` on KuaiRand-Pure's 222,444 events with eight features, unless they say otherwise. No constant was
searched for on that file, but the choices below were compared on it. A change of rounding moves an AUC by about 0.0001, that of `follow` by 0.005, and a per-user AUC by 0.002.

## Amounts

An amount is divided by its `max_value` and trained with the log loss. A label `y` counts as a positive event with the share `y` and a negative one with the rest, so the
normalization of weights and the warm-up of the base rate needed no second form. A batch stores a float column only for an objective that needs one.

That loss assumes the variance of a binary label, which watch time has a quarter of, and less with a higher `max_value`. The rows then learn too slowly.

| Loss | RMSE against uncapped labels, 11 features | AUC with `max_value` 3,600 | Synthetic exponential noise: AUC | Its lowest decile, predicted over actual |
|---|---|---|---|---|
| Plain | 39.82 | 0.744 | 0.722 | 1.18 |
| Divided by the labels' dispersion | 39.81 | 0.762 | 0.727 | 1.18 |
| **And a variance with the power 1.5 of the prediction** | 39.79 | not run | 0.730 | 1.13 |
| The power 2 | 39.82 | not run | 0.731 | 1.08 |

Fractions with beta noise, for which the power 1 is right, lost nothing with 1.5. The global bias keeps the plain loss, because its warm-up counts events.

`auc` counts a pair by the difference of its labels. Splitting each fractional label into two events was rejected: a perfect order then stays below 1, and a user with one event has 0.5.

A skipped clip is still watched for a second, so "no positive label" would never hold with watch time as a later objective. Such a label counts as positive from half of its range.

## Late labels

A join would hold every impression for the longest delay. Instead, a late event adds the difference of two gradients, which is minus its label. That was known to work for
logistic regression. In this model it failed in three ways. Here 78% of the positive labels are late, by a mean of one minute.

| Step | AUC of a label with the rate 0.32 | Of likes, 0.017 |
|---|---|---|
| No delay | 0.7245 | 0.8128 |
| The difference, without curvature | 0.6898 | 0.7951 |
| A negligible curvature for every objective | 0.6898 | 0.8121 |
| Scales from immediate labels only | 0.7237 | 0.8086 |
| **That, except for a rare objective's first 1,000 immediate labels** | 0.7237 | 0.8117 |

1. A row stores one evidence for all objectives, and divides it by the step's curvatures. Without any, a late like had the rate of a new row.
2. A scale learns from rows that have not seen the event. A late event's rows have learned its 0, so the scales collapsed. They now predict the immediate labels, with the
   prediction times their share. With every label late they stay constant, which gives 0.7174. For likes that would give 0.7575, against 0.8118 with the late gradients, hence the exception.
   A lower bound at the initial scales gave the same 0.7174, and was dropped. Undoing the 0 exactly needs each row's evidence, which a worker does not read.
3. The first two experiments had one event a step, and hid the third fault. With batches, a step of only late events is not damped while the others are.

| Batches of 500 swipes; 0.7216 without a delay. AUC, and the mean prediction for a rate of 0.323 | Late events after each batch | After every fourth |
|---|---|---|
| No remedy | 0.500, 0.997 | 0.645, 0.325 |
| A late step takes the rate of the latest ordinary one | 0.715, 0.354 | 0.633, 0.245 |
| And the dense network's sampling rate of those batches, and a steadier share of late labels | 0.721, 0.325 | 0.640, 0.253 |
| Every rate stays at its recent minimum | 0.721, 0.325; but likes lose 0.011 | 0.702, 0.306 |
| **Each kind of step limits the other** | 0.721, 0.325 | 0.700, 0.311 |

The rates are a cache in the owner's memory, because a row has no spare bits. What remains is inherent: the model follows the labels that have arrived. A mean delay of an hour
gives 0.7176. On 60,000 synthetic events from an empty model, delays of 30 to 300 events cost 0.002 to 0.005, and on 200,000 they cost 0.001.

An action cannot be late, because it does not say which labels its earlier event had as 0.

### Measuring

The same leak lowers a late event's own prediction: an AUC from those was 0.649 where the truth was 0.717. `evaluate` therefore joins the labels, in two further passes. A worker cannot,
so the live metrics distribute late labels as the immediate ones are, which gave 0.7228 for 0.7237.

## Per-user AUC after a warm start

Release 2193a2d8 had 0.615 on the events after the first 170,000, below each clip's mean label. It wrote its reaction to skips into the embeddings, and had 0.623 without that.
With [skip records](skip-records.md), the predictions have 0.629 to 0.631 at any event rate from the file's to 400,000 a second, against 0.624 for the clips' means.

The `score` column of the same run has 0.618 to 0.620. With learning stopped, no later swipe ends a demotion, so 6% of the events stay demoted for days. A live user's demotion ends after four swipes.

## Ranking

A weighted sum can be negative, so the bit ranges that demote a probability do not apply. A demoted sum is lowered by twice the range of all possible sums per depth, which keeps it
independent of the other candidates. Subtracting the spread of the request's own scores would not.

`top_k` uses a heap of `k` packed keys. Over HTTP, with three objectives, the best 20 of 200 candidates take 1.2 KB in place of 8.7 KB, and the best 20 of 10,000 the same in place of 423 KB.
Explanations are computed apart from the forward pass, and only for the returned candidates, so other requests pay nothing. Twenty of them with eight features add about 0.5 ms and 80 KB.
