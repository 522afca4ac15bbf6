# An author's row with penalties stopped learning

- **Found by** the model tester, a model, on real processes. With eight penalties, an author's embedding barely moved in 21,000 events, and then its norm jumped from 2 to 20. The fix was not rerun there.
- **Cause:** In a shared user table, each step rounded the row to the penalties' bits, which discarded small updates from other users' events. The permanent embedding summed them, and the row jumped to it at the author's next own event.
- **Fix:** Such a row keeps a constant offset from the permanent embedding, so the updates accumulate.
- **Cost:** 80 bytes of the owner's heap per such row, beyond the budget for skip histories.
- **Test:** `SkipRunsTest.aRowWithAPenaltyAccumulatesSmallUpdatesFromOtherUsersEvents`.
