# Event weights

With one in ten of KuaiRand's negatives kept at a weight of 10, the mean prediction was 0.564 for a weighted rate of 0.323.
A common factor of all weights also changed the result, and at 1/60,000 nothing was learned. There were three causes:

- The optimizer has a prior, so a weight acted as a number of observations. One sampled negative moved a new user as ten would.
- The damping counted a weight of 10 as ten events, and shortened that event's step 3.5 times. Positives were not damped, so
  they won. With many events per step both labels share one damping, which hid the fault.
- Nothing normalized the weights.

## Options

KuaiRand at its own timestamps, as mean prediction and AUC; the rate is 0.323. Each column keeps one in ten of some events, at a
weight of 10. Unweighted training on the first sample has an AUC of 0.659.

| Version | All negatives | Negatives of half of the categories | Half of the negatives | Half of all events |
|---|---|---|---|---|
| Before | 0.564, 0.583 | 0.378, 0.654 | 0.398, 0.664 | 0.324, 0.663 |
| Weights divided by their label's mean | 0.325, 0.659 | 0.356, 0.674 | 0.364, 0.672 | 0.323, 0.661 |
| **And damping by the event count** | 0.325, 0.659 | 0.324, 0.681 | 0.324, 0.675 | 0.323, 0.652 |
| And the mean of squares over the mean, as for an effective sample size | 0.325, 0.659 | 0.325, 0.682 | 0.324, 0.676 | 0.323, 0.654 |

Dividing by the label's mean changes the optimum, unless the predicted odds are divided by the ratio of the two means in the
loss. With that offset, the optimum is the weighted one for any pair of means, so a stale mean costs speed but no bias, and
scoring is unchanged. One mean for both labels was not built: it leaves the noise of tenfold steps.

The last column shows the price of the chosen row. The old damping happened to suppress heavy events, which helps when weights
say nothing about the label. The last row gained at most 0.002, and one outlier would dominate its mean for longer.

## Where the means are kept

A batch's own means would make a single event's weight meaningless. Means per worker would differ with the partitions'
contents. They are therefore part of the dense network, which every worker already reads, and which is updated exactly once
and stored. A worker adds its own batch, so the first batch is normalized too.

## The start of an empty model

At 1,000 events a step the sample has only 87 steps, and the first three predict 0.5. The global bias was also slow to leave 0:

| Damping limit of the global bias | Mean prediction | AUC |
|---|---|---|
| 6 | 0.342 | 0.641 |
| **4** | 0.341 | 0.643 |
| 2 | 0.335 | 0.644 |

With 2, one step of 400,000 equal events overshot a rate of 0.8 to 0.88. At 5,000 events a step, or 18 steps, the mean is
0.371, and unweighted training misses its rate by more (0.758 for 0.826).
