# An optimizer for summed, delayed gradients

One rule has to serve a user's single event and 400,000 events on one row in one step, with gradients up to 10 steps old,
in 32 bits of state per row. The data sets are described in `model.md`. "Excess loss" is the log loss above the labels'
entropy when labels have a fixed rate, in steps 400 to 600. "All hot" means that every event has the same four IDs, the
worst case: eleven parameter groups then correct one error.

The base is a Newton step with one decaying curvature sum per group, which is Bayesian updating with an isotropic
covariance. It gave 0.6997 on KuaiRand at the first attempt. Adagrad was not built.

## Stability against responsiveness

| Version | All hot, delay 10: excess loss | Problem |
|---|---|---|
| 1. Fixed damping, 66 at most, half of it at 200 events | 2.31 at 30 events a step, 0.22 at 10,000 | Oscillates. And by its formula, 1,000 likes in one step move a bias by 0.04, less than 10 likes do. |
| 2. Bias drift compensation; damping 56, half at 16 events | 0.0014 at 30, 0.0001 at 5,000 | Hot embeddings learn slowly (below). |
| 3. As 2 with embedding damping 28, half at 32 events | 0.88 at 30, 0.86 at 3,000 | Oscillates again. |
| **4. As 2 with the curvature along the gradient** | 0.0018 at 30, 0.0001 at 3,000 | |

**Drift compensation.** A push carries the bias that the worker pulled. The owner subtracts from the gradient the error that
the drift since then has removed, as a Smith predictor does, so a bias can use a damping of 6. The same for an embedding
would take 32 more bytes per row. Instead, zero drift shows that nothing was in flight, and only then does the embedding
use the light damping too.

**Directional curvature.** Versions 1 to 3 damped an embedding by the trace of its curvature. For a category, whose partners
are many different users, that is up to 16 times the curvature in any one direction. The worker now also projects each
event's Jacobian on the row's gradient so far.

| Version | sparse synthetic, 200,000/s | 2M rows, 20M events at 2M/s |
|---|---|---|
| 2 | 0.7083 | not run |
| 3 | not run | 0.7353 |
| 3 with damping 8 (unstable) | not run | 0.7422 |
| 4 | 0.7201 | 0.7409 |
| Sequential fp32 | 0.7239 | 0.7470 |

The sequential figures in this table predate small changes of the default variances. The two statistics raised a pushed row from 50 to 54 bytes.

**The limit.** All hot at a delay of 20 oscillates (excess loss 2.1), with finite weights. One hot clip at a delay of 30 has an
excess loss of 0.02.

**Moderate event counts.** Version 4 was tested with one seed. When the default encoding changed, the test at 30 events a
step failed, and 4-bit updates were the first suspect. That was wrong: over 30 seeds, all three encodings oscillated on 8 or
9. The table counts the seeds with an excess loss above 0.03, all hot at a delay of 10.

| Half of the damping at, for current and for delayed gradients | 3 events a step | 10 | 20 | 30 | 50 | Worst excess loss |
|---|---|---|---|---|---|---|
| 16 and 16 events (version 4) | 1 | 3 | 4 | 10 | 7 | 1.21 |
| 16 and 2 | 2 | 1 | 0 | 0 | 0 | 0.038 |
| 4 and 4 | 0 | 0 | 0 | 1 | 0 | 0.036 |
| 8 and 4, with a delayed limit of 72 instead of 56 | 0 | 0 | 0 | 0 | 0 | 0.024 |
| **8 and 1** | 0 | 0 | 0 | 0 | 0 | 0.023 |

The chosen row leaves the limits, and so the very hot rows, as they were. It changes the AUC from 0.69892 to 0.69893 on
KuaiRand, from 0.7725 to 0.7724 on 20,000 rows, and from 0.7392 to 0.7386 on 2M rows at 2M events/s. The other tables of this
file predate it.

## Memory of a user's rate

`model.request.memory_events` trades noise for the reaction of a long-time user. With version 1, the logit of the skipped
category against the others, for a user with 3,000 events:

| Memory | Change after three skips | dense synthetic |
|---|---|---|
| **256** | 0.29 | 0.7684 |
| 1,000 | 0.19 | 0.7693 |

A step's own curvature decays along with the older evidence. Otherwise a history that arrives in one step of 5,000 events
would leave 20 times the evidence of the same history in single events.

## Batching, delay and update encodings against sequential fp32

Final defaults, 20M events at 2M events/s, from an empty model, while the damping reached half of its limit at 16 events:

| Rows | Sequential fp32 | absolute | int8 | int4 |
|---|---|---|---|---|
| 20M (10 events per user) | 0.6484 | 0.6437 | 0.6437 | 0.6437 |
| 2M (100 events per user) | 0.7465 | 0.7393 | 0.7393 | 0.7392 |

Quantizing updates to 4 bits costs at most 0.0001. Batching and delay cost 0.0047 and 0.0072, so the second case misses the
target of 0.005. Both runs are 500 steps from nothing, in which the categories' embeddings have to find the preference subspace;
less damping narrowed the gap (version 3 above) but was not stable. With 2,500 steps (dense synthetic) the gap is 0.0004, and
on KuaiRand it is 0.0002.

Reporting the AUC per interval showed that the gap is only the start. At 2M rows it is 0.0153 in the first 5 s, 0.0019 in the
next and at most 0.0004 from then on. After the benchmark's preload (20M rows, 120M events), stepped training is 0.0005 to
0.0019 above the sequential run in every interval, so the damping was not reduced.

## Oscillation at 30 events a step

The all-hot test failed once 4-bit updates became the default. They were not the cause: over 16 seeds at a delay of 10, it
oscillated under either encoding, and the test's seed had been a stable one. Seeds with an excess loss above 0.03, and AUC:

| Damping | 10 events a step | 30 | 100 | 2M rows at 2M/s, 0-5 s | 5-10 s |
|---|---|---|---|---|---|
| Half of the limit at 16 events, `absolute` | 1 | 5 | 0 | | |
| The same, `int4` | 1 | 5 | 0 | 0.7035 | 0.7706 |
| Half at 16, delayed limit 80 instead of 56 | 0 | 0 | 0 | 0.6998 | 0.7697 |
| Half at 8 | 0 | 1 | 0 | | |
| **Half at 6** | 0 | 0 | 0 | 0.7029 | 0.7705 |
| Half at 4 | 0 | 0 | 0 | 0.7028 | 0.7705 |

KuaiRand stayed at 0.6989 and dense synthetic at 0.7725.

## Three skips and the rank of a long-time user

200 users with 3,000 events each skip the category that they rank 0th, 5th, 15th or 40th of 64. Trials of 50 in which the rank
did not fall, with the damping's half at 16 events:

| Setting | 0th | 5th | 15th | 40th | dense synthetic | KuaiRand |
|---|---|---|---|---|---|---|
| **Default** | 26 | 12 | 8 | 25 | 0.7725 | 0.6989 |
| `memory_events` 128 | 21 | 9 | 10 | 19 | 0.7707 | 0.6990 |
| `memory_events` 64 | 17 | 10 | 9 | 29 | 0.7681 | 0.6990 |
| Category `initial_norm` 2 | 23 | 14 | 8 | 17 | 0.7724 | 0.6982 |
| Request `embedding_variance` 0.3 | 26 | 11 | 14 | 21 | 0.7717 | 0.6985 |
| Default, with the half at 6 | 26 | 12 | 12 | 21 | 0.7725 | 0.6989 |

A larger step was expected to fix this, and does not. The likely cause is that a skip moves the user's embedding, so similar
categories fall together. No setting was changed at that point.

### Why the trials failed

The measurement itself accounted for much of it. The trials ran one after another without other traffic, and hundreds of
steps of only skips lowered every prediction. A skip's gradient is the predicted probability, so the last trials, at rank 40,
moved the logit by 0.03. In a new harness 65 of 200 trials failed that way, and 24 of 200 with 20 steps of traffic between
trials. With 600 users and the skips inside steps of traffic, 93 of 600 failed, for two reasons:

- At rank 0, the favorite fell by 0.71 against the mean, but the runner-up fell by 0.42, and the mean gap was 0.24. The
  categories' embeddings converge to the rank-4 subspace of the hidden model, where neighbors in a ranking are nearly parallel.
- At rank 40, a skip is expected (probability 0.26), so the logit fell by only 0.15. In a third of those trials another
  category fell more than the skipped one.

### Options

200 trials with traffic between them, so differences of a few failures are noise:

| Change | Failures | dense synthetic | KuaiRand |
|---|---|---|---|
| None | 24 | 0.7724 | 0.6989 |
| Request `bias_variance` 0.1; a bias cannot change a rank | 25 | 0.7723 | 0.6957 |
| Request `memory_events` 128 | 19 | 0.7707 | 0.6990 |
| A surprising event discounts the user's evidence | 17 | 0.7676 | 0.6989 |
| Category embeddings projected to their initial length | 22 | 0.7709 | 0.6972 |
| L2 penalty of 0.004 per event toward the initial embedding | 21 | 0.7718 | 0.6986 |
| The same with `initial_norm` 2 | 11 | 0.7713 | 0.6973 |
| Decay of 0.0002 per event toward the initial embedding | 13 | 0.7701 | 0.6988 |
| Decay of 0.0001 with `initial_norm` 2 | 10 | 0.7708 | 0.6980 |

A larger step for the user also widens the gaps, through noise. Keeping a pseudorandom component in each category's embedding
works, because that component acts as state per user and category. The L2 penalty is strongest on new rows, and costs the most
on KuaiRand. A plain decay per event would outweigh the damped gradient in large steps. The final form multiplies the decay by
the evidence and the learning rate, which avoids both. 600 trials, 150 per rank, with the skips inside steps of traffic:

| `embedding_decay` | `initial_norm` | 0th | 5th | 15th | 40th | dense synthetic | KuaiRand |
|---|---|---|---|---|---|---|---|
| 0 | 1.5 | 52 | 5 | 5 | 31 | 0.7724 | 0.6989 |
| **0.00025** | **2** | 17 | 0 | 1 | 5 | 0.7708 | 0.6982 |
| 0.0004 | 2 | 12 | 0 | 0 | 1 | 0.7698 | 0.6981 |
| 0.0003, with `memory_events` 192 | 2 | 11 | 0 | 0 | 1 | 0.7699 | 0.6982 |

The skipped category now falls the most of all 64 in 599 of 600 trials, instead of 508. The budget was 0.003 of synthetic AUC.
The chosen row already costs 0.0027 after 35 s at 2M events/s on 2M rows, so the stronger settings were not taken. All hot at a
delay of 10, no seed of 30 oscillates at 3 to 100 events a step (worst excess loss 0.013).
