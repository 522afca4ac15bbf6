# Failed deletions took effect minutes later, and erased newer events

- **Found by** the stress tester, a model. 150 deletions failed as "saved only in part" at a backlog quota. Of 300 users with an event 10 s after the recovery, 29 had lost their row 15 s later.
- **Cause:** `DeletionCompleter` waited 500 ms before each deletion, and completed one at a time.
- **Fix:** It waits once for all pending deletions, and completes them in concurrent groups of 64, which share their barrier rounds.
- **Limits:** A group takes a barrier round of at least 50 ms, so thousands of failed deletions in one partition still need seconds.
- **Cost:** None for a deletion that succeeds. After an outage, the workers receive the failed ones in a burst.
- **Test:** `DeletionCompleterTest.leaderCompletesManyDeletionsWithinTwoSeconds`. Before the fix, 4 of its 101 deletions were complete.
