# A `replay` that was repeated across the upgrade trained its events twice (W3)

**Found by** the second ingest tester, a model: the earlier release's command and then this one, on a file with timestamps, gave every user two events.

**Cause.** Batch IDs cover the timestamps since the fix of U3. Earlier releases' IDs did not.

**Fix.** Before its first batch, `replay` asks whether the cluster knows one of the first 64 batches under the old IDs, with the new field `check_only`. An old ID does not tell which
timestamps its input had, so a match is ambiguous: the command sends nothing and fails, and `--resume-legacy` or a new `--replay-id` decides. That option fails in turn if no old batch is known.

**Rejected.** Continuing with the old IDs without asking would bring U3 back for one horizon, with exit status 0.

**Cost.** Up to 64 more requests per replay, and a second hash. A replay of the same events without a timestamp column causes the same question. A cluster of 0.2.0 cannot be asked, so it needs the option.
An old replay that began over a horizon ago is unknown to the cluster, as it was to the old command.

**Tests.** `FileReplayerTest.keepsBatchIdsOfFirstRelease` and `refusesToResumeALegacyReplayAfterTheRetryHorizon`; `ConditionalRequestTest`.
