# Three skips in a large batch that closely follows another (Y7)

The tables tester, a model, sent a batch with one view and at once a batch with nine views and three skips. The rank did not fall for 39 of 150 users with 300
categories, and for 60 of 150 with 40. With six views it fell for all.

**Cause.** A step with over ten events of a user, under 100 ms after her previous step, was taken for a replay, and its runs were ignored.

**Failed attempt.** [Without the rule](skips-among-views.md), the parity test's AUC fell from 0.86 to between 0.5 and 0.7.

**Fix.** A replay sends many such steps in a row, and a phone a few. The owner's [history of the user](skips-among-other-skips.md) counts the events of successive
such steps, and runs are ignored only after 200 of them.

**Cost.** The first 200 events of a user in a replay can cause reactions.

**Tests.** `SkipRunsTest.detectsARunInALargeStepThatCloselyFollowsAnother` and `ignoresRunsInALongBurstUntilItEnds`.
