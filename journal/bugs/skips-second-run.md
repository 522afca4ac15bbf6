# A second run of skips undid the first

- **Found by** a clients tester, a model: after runs of two categories in one batch, the first one's rank among six did not fall for 52 of 400 users.
- **Cause:** Each run was solved alone. The least change that takes the second category below all others raises the first.
- **Fix:** A user's history keeps her unexpired runs. Each step with her events solves for all of them in one problem, from her embedding without temporary changes.
- **Rerun:** On real processes with 300 users per case, the first category kept its rank in 0%, 0.6% and 0.4% of the requests, with the skips in one, two and six batches.
- **Cost:** A history takes 376 bytes instead of 288, and each event during a run needs a solution and a whole row in its step.
  With the [longer runs](skips-far-apart.md) and the [dense terms](skips-and-the-dense-network.md), `TrainingBenchmark 1000000 3000000 2000000` fell from 294,000 to 198,000 events per CPU second (ranges of three runs: 221,000-296,000 and 194,000-249,000).
- **Tests:** `ThreeSkipsTest.aSecondRunInTheSameStepKeepsTheFirstCategoryLow` and `aSecondRunInTheNextStepKeepsTheFirstCategoryLow` had 39 and 138 failures in 1,000 users, and allow 7.
- **Failed attempts:** Solving the runs in turn still failed for 2% after 64 passes. With a tenfold bound of the dual values, the last target of a pass undid the others.
- **Later fixed by [penalties](skips-among-trained-clips.md):** 16 dimensions cannot put any five of 64 categories last: about 2.5% of the requests fail even after 1,000 passes. With 500 categories, two runs fail for 1% to 4%.
