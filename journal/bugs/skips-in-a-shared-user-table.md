# Other users' events ended an author's reaction to skips (G2)

- **Found by** a clients tester, a model: with `features.author.table = user`, the rank did not fall for 120 of 400 users. With the fix it fell for all.
- **Cause:** The temporary change expired, and bursts were detected, by all events of the row, in any feature.
- **Fix:** Both count the user's own skip records.
- **Cost:** An event without exactly one category no longer counts toward either.
- **Test:** `ThreeSkipsTest.eventsThatNameTheUserAsTheAuthorDoNotEndHerReaction`.
