# Late labels and hates cancelled skips

**Found by** a reviewer, which is a model, before the release. A user finished a clip and skipped three of its category. When her like of the first clip arrived late, the category was no longer demoted.
A positive label of an objective such as `hate`, late or not, also cancelled her skips.

**Cause.** A late like had the time of its own event, so it cancelled the skips after its swipe. Every positive label was an approval, although the configuration gives an objective no sign.

**Fix.** Late events have no effect again. Only `finish`, `like`, `share`, or the first objective or an amount without another positive label, cancels skips. Any other positive label is a *weak approval*, which only ends
the demotion, as in release 0.2.0. From cluster version 2, its entry is that of another swipe, with a tag.

**Cost.** Three short views that each get a late like demote their category, as in release 0.2.0. A `follow` or a `comment` cancels no skip.

**Tests.** `SkipRecordTest.threeConsecutiveSkipsDemoteDespiteLateLabels` and `everyApprovalEndsADemotionButAHateCancelsNoSkip`.
