# The model's form and its kernels

All AUC figures are predict-then-learn from an empty model, through `Evaluator`. The data sets:

| Name | Events |
|---|---|
| KuaiRand | 222,444 real events at their own timestamps |
| dense synthetic | the workload generator, 20,000 rows, 1M events at 20,000/s (500 per user) |
| sparse synthetic | the workload generator, 300,000 rows, 2M events at 200,000/s (67 per user) |
| user x category | 2,000 users and 12 categories with an independent logit of +-1.5 per pair, 400,000 events |
| user x clip | 2,000 users and 1,000 clips with a rank-4 Gaussian interaction, 1M events |
| author x category | 50 authors and 16 categories with an independent logit of +-1.5 per pair, 500,000 events |

The last three came from a scratch generator. They exist so that the defaults do not fit one generator or one file.

## Which pairs the factorization machine includes

The first version multiplied only request-side with candidate-side embeddings, on the guess that the dense network would
learn the rest. It did not: on author x category it reached 0.60. The weight of same-side pairs:

| Weight | KuaiRand | dense synthetic | sparse synthetic | user x category | user x clip | author x category |
|---|---|---|---|---|---|---|
| 0 | 0.6987 | 0.7732 | 0.7201 | 0.7946 | 0.7090 | 0.6025 |
| 0.15 | 0.6986 | 0.7729 | 0.7193 | 0.7934 | 0.7083 | 0.6944 |
| **0.25** | 0.6984 | 0.7724 | 0.7184 | 0.7915 | 0.7076 | 0.7806 |
| 0.3 | 0.6983 | 0.7722 | 0.7178 | 0.7903 | 0.7072 | 0.7916 |
| 1 (textbook) | 0.6962 | 0.7663 | 0.7009 | 0.7584 | 0.6960 | 0.8098 |

The textbook form falls below the peers' 0.697 on KuaiRand. The likely cause is that a clip determines its author and
category, so those pairs repeat the clip's bias while pulling the embeddings away from the users' preferences.

## The dense network adds little

With `model.dense_variance = 0` and a same-side weight of 0, five of the six sets change by at most 0.0002. Its damping (see `optimizer.md`) makes it
slow. Larger initial output weights help only where same-side pairs were missing, and cost elsewhere (same-side weight 0):

| Initial output weight | author x category | sparse synthetic | KuaiRand |
|---|---|---|---|
| **0.05** | 0.6025 | 0.7201 | 0.6987 |
| 0.2 | 0.6374 | 0.7141 | 0.6985 |
| 0.4 | 0.6773 | 0.7026 | 0.6979 |

## Initial embeddings

Three skips change a new user's logit for the category in proportion to the squared length of the category's embedding.
In an empty model that is the initial length. The same length for clips and authors adds noise, because most of them are
seen a few times. With the first optimizer:

| Clip and author | Category | KuaiRand | sparse synthetic | user x category | Three skips, empty model |
|---|---|---|---|---|---|
| 0.5 | 0.5 | 0.6997 | 0.6984 | 0.7787 | 0.01 |
| 1 | 1 | 0.6988 | 0.6969 | 0.7760 | 0.03 |
| 0.1 | 1 | 0.6998 | 0.7078 | 0.7898 | 0.03 |
| 0.25 | 2 | 0.6991 | 0.7102 | 0.7941 | 0.11 |

So the length is set per feature: 1.5 for categories and 0.15 otherwise. Users start at 0, so that a random vector does not
reorder a new user's feed. A worker predicts from zeros for an absent row, as a replica does, but differentiates at the
row's initial values; otherwise a user's first event on a new category would move neither embedding.

On KuaiRand these lengths give 0.6989, and 0.6995 with embeddings disabled. That 0.0006 buys the reaction to skips.
The categories' length later rose to 2, with a decay toward the initial embedding, for 0.6982; see `optimizer.md`.

## Kernels

Scores must be bit-identical on all replicas, which rules out `reduceLanes` and `Math.exp`. Vectors run along the hidden
units, each sum has a fixed order, and a dot product ends in 16 partial sums that scalar code adds in a fixed tree.

200 candidates need 200 x 48 x 32 = 307,200 multiply-adds, or 9,600 cycles with two 512-bit units. Timings are thread CPU
time on a saturated 32-core machine, single runs, so only large differences mean anything:

| Version | AVX-512 | AVX2 | 128-bit vectors |
|---|---|---|---|
| One conversion call per row | 18.7-19.5 us | 17.7 us | 32.3 us |
| Rows converted per block, with the row loop innermost; clipping by comparison | 12.2-15.3 us | 17.4 us | not run |
| Same-side pairs added, one reduction per candidate instead of two | 10.6 us | 20.3 us | not run |

Converting rows one by one took as long as the matrix product: a loop of one iteration pays its whole setup.

The Vector API is slow until C2 has compiled it. In a new JVM on that machine, request 1 took 297 ms, request 64 took
7.6 ms, request 256 took 173 us, and request 1,024 was at full speed, after 1.3 s.

## Training speed

CPU nanoseconds per event on the same saturated machine (2M rows, 4,000 events a step, six runs): deduplication 96-124, row
reads 240-322, forward and backward 474-731, quality histogram 28-36, encoding 60-101, summing at the owner 222-298, and
optimizer, step encoding and apply 856-1,139. The total of 2.0-2.7 us is at least twice the target of 1 us. ZGC and the serial
collector did not differ. Vowpal Wabbit ran at 89,000-97,000 events per CPU second beside it, through its Python entry point,
far below the 484,000 known for it on other data, so both figures need repeating on an idle machine.
