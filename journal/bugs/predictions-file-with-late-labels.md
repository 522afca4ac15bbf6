# The file of `evaluate --predictions` contradicted the report

**Found by** a model that tested as a ranking engineer. With late labels, the file gave an AUC of 0.564 and the command 0.694.

**Cause.** The report used the joined labels, and the file each event's own. The top-level `events` also counted late events.

**Fix.** A swipe's line has its joined labels, a late event's line has none, and `events` omits late events.

**Cost.** None.

**Tests.** `EvaluateLabelsTest.thePredictionsFileHasEachLateLabelOnTheLineOfItsSwipe`.
