# A user's next event undid her restored embedding (J1)

- **Found by** an operator tester, a model: after `restore` and one event, 1 of 1,000 users had the replaced embedding again.
- **Cause:** Each update leads to the embedding in the user's `SkipHistory`. A replaced row was detected only by its event count and optimizer state, which can be equal.
- **Fix:** An operation removes the histories of the rows that it writes.
- **Cost:** One hash map lookup per written user.
- **Test:** `SkipRunsTest.aWrittenRowWithAnEqualEventCountAndStateKeepsItsEmbedding`. It does not cover the call in `SparseStepBuilder`.
