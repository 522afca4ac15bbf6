# A trained clip of a skipped category stayed first

- **Found by** a clients tester, a model: of two trained clips, the first stayed first for 15 to 42 of 300 users.
- **Cause:** The category went 0.5 of logit below the others, and the terms of two clips and their authors often differ by more.
- **Partial fix:** The margin for successive skips within a session is 1.25 until the user's next event.
- **Rerun:** On real processes, the first clip stayed first for 1 to 13 of 300 users per round.
- **Open:** With three categories, a clip's lead can still exceed the margin. `ThreeSkipsTest.theFirstOfTwoTrainedClipsBecomesTheSecondAmongThreeCategories` is expected to fail.
- **Cost:** The user's other logits change by about 0.8 instead of 0.5 until then.
- **Test:** `SkipRunsTest.theMarginIsLargestDirectlyAfterSuccessiveSkips`.
- **Failed attempts:** A margin of 1 or 1.5 for all four events cost 0.001 and 0.003 of synthetic AUC, beyond the bound of `SequentialEvaluatorTest`. A margin of 1.25 for runs across a pause raised KuaiRand's log loss above its bound of 0.5745.
- **Remaining after that:** The benchmark's clips differ by up to 3 of logit, and `ThreeSkipsTest.theFirstOfTwoTrainedClipsBecomesTheSecond` failed for 17% of its users.

## Penalties at scoring

- **Fix:** The owner computes how far each run's category must fall, with a margin of 4 after successive skips, and stores that in the lowest bits of the user's embedding with a checksum. Replicas subtract it from the logit.
  Only feeds with few categories, and rows with too few bits, still get a temporary change of the embedding.
- **Tests:** That test, `SkipPenaltiesTest`, and `SkipRunsTest.aPenaltyOutlastsAChangeOfOwnerAndThenExpires`.
- **Rerun:** On real processes with 40 categories, two trained clips, five runs and a run among other skips each failed for none of 400 users.
- **Open:** With three categories, a clip's lead can still exceed the margin. `ThreeSkipsTest.theFirstOfTwoTrainedClipsBecomesTheSecondAmongThreeCategories` is expected to fail.
- **Cost:** See the table, whose seed was not used for tuning. Workers pull 8 bits per weight, so the trainers' quality metrics omit the penalties. `tuvalu evaluate` includes them.

| | Before | After |
|---|---|---|
| Failures of 1,000 with two clips, among 64, 8 and 3 categories | 86, 192, 302 | 0, 2, 10 |
| With five and eight runs in a step | 18, 108 | 0, 0 |
| With a run among other skips, among 64, 20 and 8 categories | 5, 29, 36 | 0, 1, 3 |
| The same in a feed of 6, 5 and 3 categories, whose other categories can have runs too | 87, 116, 596 | 55, 126, 604 |
| KuaiRand's AUC and log loss | 0.69807, 0.57439 | 0.69801, 0.57445 |
| Synthetic AUC and error of the mean score, 64 categories | 0.7571, +0.1% | 0.7585, -0.5% |
| 8 categories | 0.7917, 0% | 0.7894, -0.8% |
| 3 categories | 0.7909, 0% | 0.7838, -1.7% |

**Failed attempts**

- An earlier version kept the recent skips in further fields of the row, and had no temporary change of the embedding. Failures fell from 15-157 to 0-1 of 1,000 users, updates stayed within 1 per weight, and KuaiRand had an AUC of 0.69798 and a log loss of 0.57449.
  Rows grew by 37%, so the upgrade of a full cluster would have evicted rows. With three categories, the AUC fell by 0.014 and scores were 8% low.
- Penalties alone in the lowest bits cost 0.016 to 0.023 of AUC with three categories, and scores were 8% to 10% low.
- A margin of 0.5 among other skips made the scores of three categories 4.8% low, so it applies from six.
