# A like did not cancel earlier skips

**Found by** a model tester. After three skips and three likes, one further skip demoted the category. Three short views with a late like each demoted it too.

**Cause.** An approval only ended the current demotion, and late events had no part in the rule.

**Fix.** From cluster version 2, an approval marks the category's earlier skips as cancelled. [The design](../skip-records.md#cancelling-skips) has the options, the cost and the cases that remain, among them the late likes.

**Tests.** `SkipStoreTest.anApprovalCancelsTheEarlierSkipsOfItsCategory` and `cancellationsEqualThoseOfANaiveReference`, and `SkipRecordTest.aLikeCancelsEarlierSkipsAlsoAcrossARestore`.
