# A candidate with several categories had no penalty

- **Found by** the model tester, a model, on real processes. With two categories per candidate, the rank did not fall for 112 of 300 users, against 5 before the penalties. The fix was not rerun there.
- **Cause:** Scoring looked up a penalty only for a single ID. The earlier change of the embedding had also lowered lists.
- **Fix:** A list gets the mean of its penalties, as it gets the mean of its rows.
- **Cost:** One lookup per ID, for users with penalties.
- **Test:** `SkipRunsTest.aListOfCategoriesHasTheMeanOfTheirPenalties`.
