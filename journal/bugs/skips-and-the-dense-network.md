# The dense network kept a skipped category above the last

- **Found by** a clients tester, a model: in rounds of 300 users with three successive skips each, the unchanged ranks rose from 0 to 17 within 90 s.
- **Cause:** The owner's logits lacked the dense network, whose part grows as it learns from runs, until it exceeds the margin.
- **Fix:** `CategoryLinearizer` adds the network's output for the category alone to a record's bias, and its derivative by the user's embedding to the Jacobian. The record's layout is unchanged.
- **Rerun:** On real processes, none of the 2,400 users of eight rounds kept the rank. Among other skips, at most 0.2% of the requests with six candidates did.
- **Cost:** About 1,000 multiplications per category and batch.
- **Test:** `ThreeSkipsTest.aRunAmongOtherSkipsAccountsForTheDenseNetwork` has 40 failures in 1,000 users without these terms, and 12 with them.
- **Failed attempts:** The exact derivative at a zero embedding was no better than none, because the user's embedding switches hidden units. The fix averages it over a range.
- **Open:** With under six categories, where no [penalty](skips-among-trained-clips.md) raises it, the margin among other skips is 0.2, which the step's own update of the shared parameters can exceed. A larger one breaks the bound of `SequentialEvaluatorTest`.
