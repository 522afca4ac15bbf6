# Three skips left the rank unchanged with several objectives

- **Found by** a developer, a model. On real processes, with three objectives, lists and mature users, 470 of 18,046 requests with six candidates kept the rank, and none of 18,069 with the fix.
- **Cause:** The reaction was scaled and then clipped to a gradient step's limit of 1 per weight. The first objective uses few dimensions, so it needs more in each. Limits of 2 and 4 left 1.3% and 0.7% of the test's 5.9%.
- **Fix:** Only the range of a weight limits the reaction. Stored models keep their scores.
- **Cost:** The temporary change is larger, also where it outlasts a change of owner: with three objectives, a mature user's second category falls by 2.9 of logit instead of 1.7. KuaiRand's AUC is 0.6980 instead of 0.6981.
- **Test:** `ThreeSkipsTest.threeSkipsLowerTheRankAmongAnySixCategoriesWithSeveralObjectives`.
