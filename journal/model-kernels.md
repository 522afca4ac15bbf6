# The model's kernels with the production schema

With 16 features and five objectives, the model alone took 270 us per request and 16 us per event. The targets for the whole replica and
the whole trainer are 225 and 20. Half of a request was the pairs' kernel, whose inner loop had one accumulator and about four iterations.

Figures are thread CPU time from `ModelBenchmark` with `-Xbatch`, on a Zen 3 VM (AVX2, 32 vCPUs) at a load of 50 to 200. One run's rounds vary by up to a
factor of two, so small changes were judged by their share of a profile, relative to the unchanged matrix product.

| Three alternating runs | Scoring, us per request | Gradients, us per event | All of training in one process, with the generator |
|---|---|---|---|
| Default, before | 26.0, 34.8, 26.0 | 0.53, 0.81, 0.53 | 4.8, 4.5, 4.2 |
| After | 16.9, 21.8, 16.6 | 0.52, 0.55, 0.54 | 4.7, 4.1, 4.0 |
| Production, before | 359, 271, 268 | 12.5, 20.9, 15.7 | 38, 32, 35 |
| After | 72, 74, 83 | 8.7, 7.1, 9.0 | 34, 23, 34 |
| 64 features, before | 2,678, 2,019, 2,203 | 153, 162, 149 | 153, 142, 148 |
| After | 595, 466, 500 | 77, 44, 51 | 63, 63, 63 |

A vector FMA takes 0.16 ns here. A production request has 174,000 of them, or 28 us, and a default one 41,000, or 6.5 us.

## The kernels

A block of 64 events is stored in chunks of 16 columns, with constant strides. The JIT then merges the bounds checks of a tile's loads.

| Kernel, in a harness of its own | ns per vector FMA |
|---|--:|
| Product with variable strides, 4 rows by 2 vectors, about as before | 0.37 |
| **Constant strides, 4 by 2** | 0.28 |
| 6 by 2: with variable strides; one constant; all constant, where registers probably spill | 0.31; 0.25; 0.42 |
| Pairs: one position by 8 vectors; two by 4; streaming over the events | 0.28; 0.28 to 0.32; 0.39 |

| Change | Its own gain with the production schema |
|---|---|
| Blocks, pairs as one position by 8 vectors, all of a row's biases in one vector, and the scales' gradients on transposed inputs | Scoring from 270 to about 120 us; gradients from 16 to about 8 |
| Two positions by four events, with the sums in registers and the dimensions' scales applied once at the end | The pairs fell from 2.4 to 1.2 times the product's time. The backward pass reuses those sums, which saves 4%. |
| Lists and numbers pooled in one pass over a row, in a loop that the JIT does not unroll | From 1.05 to 0.3 times the product's time |

The harness had favored one position by 8 vectors, and in the model it took twice as long. It has a load per FMA, and arrays on the heap are not aligned.

The second change reorders operations. With one objective and up to 16 dimensions, scores keep their bits; otherwise the last bit can differ. The AUCs on KuaiRand
moved by at most 0.0001 for the first objective, and by up to 0.0017 for objectives with 200 to 600 positives.

## Not adopted

| Idea | Result |
|---|---|
| Share each pair's product among the objectives | Not built. Each objective has its own scales per dimension, so it still needs one FMA per pair, as a partner does. |
| Multiply each distinct row once | Not built. The product is 19 of 72 us, and about half of its rows repeat. Storing and gathering the partial sums would cost an estimated 5 of the 9 us saved, and change the default model's bits. |
| Two backward products for any number of objectives, with random signs for the curvature | 6.2 against 6.7 us per event. Too little for a noisy curvature. |
| One call of the sigmoid for all objectives | Nothing. The profiler had attributed the preceding loops to it. |
| Constant lengths in the sums per row | Nothing beyond the noise. |
| A smaller sample for the scales | Not tried. They already learn from every second to eighth block of a large batch, and take under a tenth of the gradients' time. |

## A history that does not rewrite its rows

A history names 20 of an event's 38 rows. The guess was that the clips' own events train those rows well enough. They do not: the history's gradient is what makes them useful to it.

| AUC | No history | Read only | Last ID | Last 2 | Last 4 | All |
|---|---|---|---|---|---|---|
| Synthetic feed, up to 10 clips, two seeds | 0.7015, 0.6968 | 0.7034, 0.6979 | 0.7148, 0.7114 | 0.7172, 0.7129 | 0.7183, 0.7137 | 0.7187, 0.7147 |
| KuaiRand, four IDs, up to 16 clips | 0.6995 | 0.7013 | | | 0.7037 | 0.7037 |
| KuaiRand, 13 features | | 0.7290 | | | 0.7310 | 0.7311 |
| KuaiRand, 15 features and five objectives | 0.7242 | 0.7255 | | | 0.7274 | 0.7276 |

So `trained_ids` trains the end of a list. Those IDs share the list's whole gradient; with only their own shares, the last two gave 0.7152 and 0.7103. These histories average
at most about five clips, so the loss with 20 is not measured. It is no default, because the released rule is that an event counts in every row that it names.

On a local cluster at 50,000 events/s, two trainers with two shards, standbys included, took 51 to 55 us per event, and 37 to 45 with `trained_ids = 4`: one run each, on the
loaded machine. The model was 22% of the latter, and the rest is spread over lookups, steps, the transport and the log. A replica took 290 to 330 us per request, a third of it in the model. Both miss the targets there.

## Quality that did not improve

With numeric features, KuaiRand gives 0.7241 for the selected features and 0.7311 with history and recent activity. An `initial_norm` of 0, 0.5 or 1 for the numbers, a `bias_variance` of 1 and
a longer memory moved those by at most 0.0002, so the defaults stayed.
