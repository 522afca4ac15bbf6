# A higher skip duration revived ended demotions

**Found by** a model tester. Three skips, 40 views and a change of `model.skip_duration` from 4 to 8 demoted the category again.

**Cause.** A history drops the views beyond the duration. Under a higher one, its older skips moved into their positions and counted as recent.

**Fix.** From cluster version 2, a history has its duration in six unused bits of its header, and a snapshot in the first entry's unused gap. A higher duration fills the difference with neutral swipes.
A history whose latest swipe precedes the finalization has no duration, so it can still revive a demotion for a few swipes.

**Cost.** One comparison per swipe.

**Tests.** `SkipStoreTest.aHigherDurationKeepsAnEndedDemotionEnded`, and `SkipRecordTest.higherDurationKeepsAnEndedDemotionEnded` for a restore.
