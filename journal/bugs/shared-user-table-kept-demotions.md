# A user in a shared table got her old demotions back

**Found by** a model tester. With `features.viewer.table = author`, all 50 users whose rows had been evicted had their demotions again after one view.

**Cause.** The owner recognized a user's new row by her feature, but a key has the feature of its table. So [no history was replaced](records-outlived-their-row.md).

**Fix.** It compares the table. Each new row of that table costs a lookup in the histories.

**Test.** `GradientAccumulatorTest.listsANewUserWhoseFeatureSharesATable`.
