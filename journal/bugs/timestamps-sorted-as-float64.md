# Events under 256 ns apart were not sorted

**Found by** the clients tester, a model, by reading. `evaluate` kept three events with descending nanosecond timestamps in their input order, and noted that all timestamps were equal.

**Cause.** The sort key was a float64, also for fractions of seconds and for ISO 8601 and Parquet times.

**Fix.** `EventTimestamp` also has the exact value. The batch IDs of release 0.2.0 depend on its order, so if the two orders differ, `replay` sorts a second copy to find and resume a replay of that release.

**Cost.** That copy, 24 bytes of heap per buffered event, and 2 to 7 bytes per event in temporary files.

**Tests.** `SortedEventsTest.sortsByExactTimestamps` and `FileReplayerTest.resumesALegacyReplayInTheOrderOfItsRoundedTimestamps`.
