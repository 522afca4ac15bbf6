# Three skips among skips of other categories (K12)

**Found by** the user tester, a model. A skip of another category between three skips of one category left only the gradients' effect, and the rank often stayed.

**Cause.** A [run](../skip-runs.md) was three successive skips. [Counters for more categories](skips-among-views.md) had failed: such runs end at about 6% of all synthetic
events, ten times as many, and each one changed the embedding for good.

**Fix.** The owner keeps a `SkipHistory` of each recently active user on its heap: her latest six skips, and her embedding without the reaction. A run within seven skips
moves the category to the last rank, and a step one to four events later returns to the kept embedding. Successive skips also keep a smaller change. No format changes.

The AUC is that of `SequentialEvaluatorTest`, whose bound is 0.7312. Differences below 0.0003 are noise.

| Variant | AUC |
|---|---|
| Successive skips only, permanent | 0.7301 |
| The same, undone after 4 events | 0.7332 |
| Seven skips, undone after 3 events; successive ones permanent | 0.7255 |
| All undone after 3 events | 0.7279 |
| A margin of 0.15 instead of 0.5 among other skips; successive ones last 8 events, and their move toward the mean stays | 0.7293 |
| Each update also corrects the 2-bit rounding of the earlier ones, from the kept embedding | 0.7301 |
| Two to five events by the run's length, and a margin of 0.3 standard deviations of the user's logits | 0.7313 |
| The same with a margin that grows as the category's rank falls | 0.7300 |
| **One to four events, and a margin of 0.5 for successive skips and 0.3 for the others** | 0.7316 |

The margin by deviation failed on real processes: up to 5% of the requests with six candidates kept the category just above the last one.

Without a first move toward the mean, one step's limit left a mature user's favorite near the top, and 2.9% of the requests with six candidates failed instead of 0.3%.

A penalty at scoring was not built. It needs a field in every replica's row, and a fixed penalty would have to exceed the largest lead of a category. An evaluation
that omitted it would only hide its cost.

**Cost.** The last rank holds for a few events instead of until likes undo it. A trainer spends up to a 24th of its heap, and one hash map lookup per user and step.
More steps carry a user's whole row: about a tenth of the synthetic events start or end a change, against 0.7%.

`TrainingBenchmark 1000000 3000000 2000000` fell from 564,000 to 291,000 events per CPU second (ranges of three runs: 504,000-594,000 and 289,000-305,000).
On real processes, the trainers needed [6.1 cores instead of 3.9](../../docs/performance.md) for the same load.

Further fixes concern [several objectives](skips-with-several-objectives.md), [the dense network](skips-and-the-dense-network.md) and [longer runs](skips-far-apart.md).

**Tests.** `SkipRunsTest.detectsARunAmongSkipsOfOtherCategories` and `undoesTheChangeForARunAmongOtherSkipsAfterLaterEvents`; `ThreeSkipsTest.threeSkipsLowerRankForNearlyAllUsers`.

With another workload, the clients tester, a model, saw the rank among six candidates stay for 14, 7 and 15 of 400 users, at dimensions 8, 16 and 64, in one run each.
