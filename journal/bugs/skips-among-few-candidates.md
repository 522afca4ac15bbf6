# Three skips left the rank unchanged among few candidates (K11)

**Found by** the user tester, a model. In a request with 6 of 40 categories, the skipped one kept its rank for 10 to 15% of the users.

**Cause.** A run moved the category past the next lower one of all categories. The next lower one of a request can be any other.

**Fix.** `LastRankSolver` moves it below all of them, with the least change of their logits. If a step's limit does not allow half of that way, the earlier
pairwise updates apply. Four further changes were needed:

| Change | Reason |
|---|---|
| Jacobians have 8 bits per value instead of 4, and categories 14 bits of hash instead of 9. | From the second-lowest rank, 2 to 5% failed with rounded Jacobians, and under 0.5% with exact ones. |
| The step has the user's whole row instead of a 2-bit update. | That encoding keeps only the rough direction. |
| A run that ends after a pause of 5 minutes gets only the earlier change. | KuaiRand's events of one user are mostly days apart, and the last rank cost 0.004 to 0.006 of AUC there. The evaluator's shard clock therefore follows the events' times. |
| The first objective's initial dimensions keep a scale of at least 1. | With three objectives they fell, and 1.5% of the trials failed instead of 0.5%. |

A scale that is already below its minimum does not jump to it, so stored models keep their scores.

**Cost.** 8 more bytes per event in a push. The synthetic AUC falls by about 0.006, because those users' tastes never change. Few of KuaiRand's runs lie within a
session, so its AUC says little about this change; a `replay` into a cluster compresses its time, and loses more than `evaluate` shows.

**Test.** `ThreeSkipsTest.viewedAndSkippedClipsLowerTheRankAmongAnySixCategoriesUntilTheUserLikesThemAgain`.
