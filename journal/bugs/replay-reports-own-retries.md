# `replay` reported its own retries as untrained (U12)

**Found by** the user tester, a model. A first replay reported 36,000 of 40,000 events as saved, and advised a second replay.

**Cause.** It subtracted every duplicate, also those whose original was its own hedged attempt or a retry inside the node.

**Fix.** A duplicate counts only if the batch had one attempt, in the client and in the node, which the response's `retried` tells, or if the progress file shows an earlier
acknowledgement. The others count as saved, and a separate line gives their number.

**Cost.** One field in the response. A true duplicate whose request was retried is reported as saved.

**Tests.** `ReplaySenderTest`, `FileReplayerTest` and `DeduplicationTest.reportsThatADuplicateMayStemFromTheNodesOwnAttempt`.
