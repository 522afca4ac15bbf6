# A `replay` that is repeated across the upgrade trains its events twice (W3, open)

**Found by** the second ingest tester, a model: the earlier release's command and then this one, on a file with timestamps, gave every user two events.

**Cause.** Batch IDs cover the timestamps, so that files which differ only in those are both trained. Earlier releases' IDs did not.

**Not fixed.** An old ID does not tell which timestamps its input had, so one of the two cases must go wrong while old fingerprints last. The old IDs would
lose events for good, and the new ones affect only a replay that spans the upgrade. Confining the loss to that one horizon instead would need a request that checks a second ID without saving it; that was not tried.

**Test.** `FileReplayerTest.keepsBatchIdsOfFirstRelease`, expected to fail.
