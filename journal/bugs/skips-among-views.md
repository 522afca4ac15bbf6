# Three skips among other events (K12, U1, U2, L4)

**Found by** the user tester and the clients tester, both models. With a `view` before each `skip`, the favorite category stayed first for up to 82% of the
users. Views of other categories between the skips, a training delay that reordered partitions, and earlier runs had the same effect.

**Cause.** A run was three adjacent events in the order of their arrival at the owner. A limit on recent runs also counted runs without an effect.

**Fix.** `SkipCounter` ignores the positive events of other categories, and tolerates three of its own category at any position. The limit is gone.
The counter slides, so a fourth skip is a run again and earlier skips do not shift a run's end. A step is ignored only if it has over ten events of a
user whose previous step was under 100 ms ago; without that rule the parity test's AUC falls from 0.86 to between 0.5 and 0.7.

**Tests.** `SkipRunsTest.detectsARunAmongPositiveEventsInAnyOrder` and `detectsARunAfterAnyNumberOfEarlierOnes`; `ThreeSkipsTest.viewedAndSkippedClips...`.

## Tried and failed: skips of other categories in between

A skip of another category still ended a run, until [a later fix](skips-among-other-skips.md). Counters for several categories
detect such runs, but they occur by chance far more often, and the model does not bear that many changes. "Synthetic" is the AUC of 1M events on 20,000 rows and
64 categories. "Lists" counts the users of `SkipTrials` with three objectives and 3,000 events whose rank did not fall.

| Variant | KuaiRand | Synthetic | Lists |
|---|---|---|---|
| Release 0.2.0 | 0.6980 | 0.7743 | 0.7% |
| 5 counters, the earlier change of the embedding | 0.6967 | 0.7590 | |
| 4 counters, the earlier change | | 0.7616 | 4.5% |
| 5 counters, change to the last rank | 0.6918 | 0.7529 | |
| 4 counters, last rank, counters cleared after a pause | 0.6982 | 0.7516 | 3% |
| 5 counters, one direction per category, undone after 8 events or two likes | 0.6908 | 0.7420 | |
| 2 counters in 18 bits of the optimizer state | 0.6977 | 0.7612 | 2%, or 0.3% with a minimum for the dimensions' scales |
| 1 counter | 0.6980 | 0.7685 | |

- With four counters, the users' embeddings drifted to the limit of 8 in the directions that no category uses. The dimensions' scales then fell to about a tenth, which
  made the next changes longer still.
- With two, the second category fell half as far as the skipped favorite, which `ThreeSkipsTest` refuses. Probably the popular categories' embeddings shrink to avoid the noise.
  Four times the `embedding_decay` did not help.
- Undoing the change did not help, because most of the loss arises while it is in effect.
- Two counters cover only one other skipped category between two skips. Four need 44 bits; the upper 16 of a row's event count and of its update time are unused.

Not tried: a penalty that replicas apply at scoring, from a field of the user's row. It would leave the embedding alone, but it changes the row's format, and the
penalized scores are not calibrated.
