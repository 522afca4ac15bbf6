# Skips of two categories counted as one run

- **Found by** a tester, a model, by reading. On real processes, two skips of one category and one of another were a run for 6 of 4,000 pairs, and for none with the fix.
- **Cause:** The stored counter identifies a category by one of 511 tags.
- **Fix:** The counter restarts if the history's latest skip has another 14-bit hash.
- **Cost:** None.
- **Not covered:** One in 16,384 pairs has equal hashes, and the first skip after a change of owner is compared only by its tag.
- **Test:** `SkipRunsTest.distinguishesCategoriesWithEqualTagsInTheStoredCounter`.
