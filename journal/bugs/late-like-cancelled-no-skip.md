# A late like cancelled no skip

**Found by** a model tester. Three short views, each followed by its late like, demoted their category.

**Cause.** A late event does not name its swipe, and treating it as a new approval had [undone later skips](late-labels-and-hates-cancelled-skips.md).

**Fix.** From cluster version 2, each swipe of a model with objectives has a 20-bit hash of its candidate's features. A late approval that matches exactly one swipe of the history cancels that category's skips up to that swipe.
With no match or several it does nothing. The like of another clip matches one of three skips once in 350,000 times.

**What remains.** A late like has no effect if it is trained before its swipe, or if its swipe precedes a restore: snapshots omit the hashes. If its swipe was no skip, it must be among the latest four.
If that swipe has left the history and the user has skipped the same clip since, the like is taken for that skip, and cancels too many.

**Cost.** Only with `model.objectives`: a history has 29 words instead of 24, and a swipe has 16 bytes instead of 14 in a step.
**That doubles the trainers' time for skip records.** `SkipRecordBenchmark 200000 4 4` ran three times side by side on an overloaded host. Prefetching the longer record, and keeping its fingerprints packed, are untried.

| | Nanoseconds per swipe: encode + owner + standby |
|---|---|
| Before | 615, 748, 680 |
| Without objectives | 613, 793, 807 |
| With a fingerprint added to each swipe of the benchmark | 1,253, 1,766, 1,476 |

**Tests.** `SkipRecordTest.aLateLikeCancelsTheSkipOfItsOwnSwipe` and `aLateLikeCancelsNoSkipAfterItsOwnSwipe`, and `SkipStoreTest.lateApprovalsEqualThoseOfANaiveReference`.
