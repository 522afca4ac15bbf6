# Three skips in a large batch that closely follows another (Y7)

The tables tester, a model, sent a batch with one view and at once a batch with nine views and three skips. The rank did not fall for 39 of 150 users with 300
categories, and for 60 of 150 with 40. With six views it fell for all.

**Cause.** A step with over ten events of a user, under 100 ms after her previous step, is taken for a replay, and its runs are ignored.

**Open.** Removing the rule was [tried](skips-among-views.md): the parity test's AUC fell from 0.86 to between 0.5 and 0.7. A step does not have its events' own
times, which would tell a replay from a phone that uploads its backlog.

**Test.** `SkipRunsTest.detectsARunInALargeStepThatCloselyFollowsAnother`, which is expected to fail.
