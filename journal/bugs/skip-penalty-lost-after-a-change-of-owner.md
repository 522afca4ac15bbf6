# A further skip removed a penalty after a change of owner

- **Found by** the model tester, a model, by reading. A unit test confirmed it; it was not run on real processes.
- **Cause:** The new owner computed the penalty again from the categories in its cache, which starts empty.
- **Fix:** Once an owner has read penalties from a row, it lowers none before its run expires, until the user has no active run.
- **Cost:** Such a penalty keeps the margin of 4 for up to four events.
- **Test:** `SkipRunsTest.aFurtherSkipAfterAChangeOfOwnerKeepsThePenalty`.
