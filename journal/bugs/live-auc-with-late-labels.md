# The live AUC read 0.16 for a true 0.66 when all positive labels were late

**Found by** a model that tested as a ranking engineer.

**Cause.** Without immediate positive labels, the metric counted each late one at the late event's own prediction, which the zeros had lowered meanwhile.

**Fix.** The AUC, the log loss and the RMSE are NaN if fewer than 30, or under 10%, of the recent positive labels were immediate. The mean prediction and the mean label need no join, and stay.
A sampled join was not built: a swipe and its label reach different trainers, after a delay without a bound.

**Cost.** An objective whose positive labels are all late has no live AUC, and so no alert for it. `tuvalu evaluate` still measures it.

**Tests.** `QualityMonitorTest.measuresLateLabelsAsThoseOfTheirEarlierEventsOrReportsNaN`.
