# Bursts of scoring on idle replicas delayed every step

- **Found by** a model tester, before any release had it. With 200 requests at once every 500 ms, replicas used 0.22 cores, yet 103 of 126 next swipes were not demoted, and a swipe took 165 ms to become visible. On `5f1c16d4` it was 0 of 377, and 16 ms.
- **Cause:** The calls of one burst wait for each other. Their mean wait counted as an [overload](../scoring-priority.md) until it had decayed, so owners stepped every 160 ms, which is beyond a token's default wait.
- **Fix:** `RecentQueueWait` also tracks the share of the last half second in which some call was waiting, and reports no wait below one half.
  A minimum per interval, as in CoDel, was rejected by reasoning: one idle thread or one lucky call would hide the mild overload of a zone's loss.
- **Result:** With 100 requests every 500 ms on one core, 89 of 128, 72 of 139 and 68 of 148 next swipes were not demoted before, and none of 968 after, in alternating runs.
- **Cost:** An overload that begins on an idle replica is noticed 350 ms later. The runs on many machines were not repeated.
- **Test:** `RecentQueueWaitTest.ignoresBurstsThatLeaveTheThreadMostlyIdle`. The samples of the simulated overload now wait for 500 ms instead of 10, so that it still counts at once. `OverloadDetectorTest` has the threshold and the delay instead.
