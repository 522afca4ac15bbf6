# `recover` reused versions after the restore of a backup from before an earlier repair

**Found by** the core tester, a model, on real processes. The trainers had restarted, so the shards were stored below the replicas' versions. The replicas later applied new steps to the old model, under a healthy verdict.

**Cause.** A repair added 1,000,000,000 to the highest surviving version, and the earlier addition was lost with the metadata.

**Fix.** The version derives from the clock, like the coordinators' epoch: a million per second since 2020. The addition remains for a clock that is behind a surviving version.

**Cost.** Versions have 15 digits after a repair. The case remains if the command's clock is behind that of the lost repair.

**Test.** `ShardRepairTest`.
