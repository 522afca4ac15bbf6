# Features that need no tuning

Each feature that was added to release 0.1.0 lowered its AUC, and the priors suited only one spread of biases. All figures are
predict-then-learn AUC through `Evaluator`. `SyntheticFeeds` generates the synthetic sets, and `FeatureQualityTest` keeps the
results. KuaiRand has no device and country, so those are pseudorandom functions of the user. No second public data set was
available, so the priors were checked on synthetic variances and on KuaiRand only.

## A learned scale per feature and pair

Each bias and each pair's dot product is multiplied by a scalar of the dense network. A row has learned only from earlier
events, so the scale's gradient is a held-out measure of the term's use. A scale `s` acts like a prior variance times `s^2`.

| KuaiRand, adding | Scales frozen at their initial values | Learned scales |
|---|---|---|
| Nothing | 0.6965 | 0.6981 |
| Hour | 0.6861 | 0.6969 |
| Hour, device and country | 0.6696 | 0.6971 |
| Those and the last ten clips | 0.6699 | 0.7015 |
| The last ten clips, in the table of `clip` | 0.6987 | 0.7027 |
| A random request-side ID of 20,000 | 0.6835 | 0.6982 |
| A random candidate-side ID of 1,000 | 0.6911 | 0.6982 |

On 300,000 events of the synthetic feed, the four default features give 0.6470. The hour raises that to 0.6706, the tags to
0.6787, the history to 0.6708, and all three to 0.7191.

Two existing tests failed with the first version:

- **Hot rows.** With equal IDs in all features, 10,000 events a step and a delay of 10, the excess log loss was 0.42. A limit of
  0.05 on a scale's change per step gave 0.000. With a limit of 0.1, a damping of 25 instead of 40 gave up to 0.10, and one of
  15 gave 0.55.
- **Three skips.** The scale of user and category falls where that pair predicts little, and the reaction with it. Of 200
  long-time users, the rank did not fall for 20 with a minimum of 0.7 (one seed), 10 to 17 with 0.85, and 6 to 13 with 1. The
  minimum of 1, which `responsive` selects, costs 0.0008 on KuaiRand.

## The priors

The gap to the best setting of the two `bias_variance` keys, of a few around the true values, by the true variances of user
and clip:

| Default for candidates | Events | 0.05, 0.05 | 0.05, 3 | 3, 0.05 | 3, 3 | 0.5, 1 |
|---|---|---|---|---|---|---|
| 0.15, as before | 200,000 | 0.0020 | 0.0026 | 0.0007 | 0.0014 | 0.0007 |
| 0.3, with a scale memory of 20,000 events | 200,000 | 0.0025 | 0.0013 | 0.0008 | 0.0005 | 0.0003 |
| 0.5 | 200,000 | 0.0029 | 0.0008 | 0.0010 | 0.0003 | -0.0001 |
| **0.3** | 1M | 0.0009 | 0.0005 | 0.0002 | 0.0003 | 0.0001 |
| 0.5 | 1M | 0.0012 | 0.0004 | 0.0003 | 0.0001 | 0.0000 |

Against settings per feature, with the author's and category's variance near 0, the chosen row's largest gap is 0.0013.
Faster scales were expected to close the gap of short streams, and did not: a third or an eighth of the evidence left the first
column at 0.0024 and 0.0019, and lowered KuaiRand to 0.6976 and 0.6960.

## Several objectives

Objectives share the embeddings, so each has a scale per dimension, and they start on disjoint dimensions.

That start first trailed a separate model by 0.009 on related objectives. Starting all dimensions at 1 removed the gap, and cost
the rarer of two unrelated objectives 0.016. Values in between passed on three seeds and failed on the fourth. The start was not the
main cause. A new hot-row test oscillated with three objectives, at a log loss of 6. It was first blamed on its large event weights, and
a prior that grows with the weight changed nothing. The 2-bit update encoding keeps only a row's last value precise, so it
treated the other biases as embedding weights. With `int4` the log loss was 0.92, and with twice the damping of delayed
embeddings 0.61, which is the labels' entropy. Several objectives now imply both.

The largest shortfall against a separate model, over four seeds of 200,000 events; the separate models use `int2`:

| Initial scale of own and other dimensions; their variance | Related objectives | Unrelated |
|---|---|---|
| 0.8 and 0.25; 0.03 | none | 0.0063 |
| 1 and 0; 0.003 | 0.0051 | 0.0051 |
| 1 and 0; 0.01 | 0.0022 | 0.0047 |
| **1 and 0; 0.03** | 0.0004 | 0.0040 |

## The dense network

Its step is now limited by the curvature along its gradient, as a row's is, instead of the trace. On labels that follow the
parity of three IDs, whose best AUC is 0.88, it reaches 0.863 to 0.866 over 200,000 events. Frozen, it gives 0.57 to 0.58.
