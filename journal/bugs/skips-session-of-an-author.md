# An author's session never ended in a shared user table

- **Found by** a developer, a model, who read the code. In a test, skips that were an hour apart formed a run.
- **Cause:** The pause was the row's idle time, which other users' events reset by naming the ID as their author.
- **Fix:** The history adds up the row's idle times since the user's own latest event.
- **Cost:** 8 bytes per history. An event without exactly one category no longer extends a session.
- **Test:** `SkipRunsTest.eventsThatNameTheUserAsTheAuthorDoNotExtendHerSession`.
