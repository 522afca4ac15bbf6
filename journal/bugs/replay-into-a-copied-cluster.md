# `replay` into a copy of a cluster trained nothing (J3)

**Found by** the operator tester, a model: `down`, `cp -a`, a replay into the original, and a horizon later into the copy. It reported 5,000 duplicates and trained none, with status 0.

**Cause.** The progress file is keyed by the cluster ID, which a copy keeps. After nine tenths of the horizon, acknowledged batches are skipped without a request.

**Fix.** The topology has an `incarnation`. A controller that continues from a placement older than its own process stores the time in it, which every start of a copy causes.
The progress file names the incarnation that acknowledged its batches. Under another one, `replay` sends them again within the horizon, and fails afterwards.

**Rejected.** The directory's path misses a copy that is reached by `--url`, and a backup that returns to the same path. A list of earlier incarnations would spare a restarted original, but would accept
a copy of running disks. Offsets prove nothing, because heartbeats advance them.

**Cost.** A restart of the coordinators looks like a copy, so a repetition after it and after the horizon needs `--trust-progress`. The placement has format version 4, and the progress file version 2.
A copy of running disks has the original's incarnation until its controller's first write.

**Tests.** `FileReplayerTest.refusesTheProgressOfTheOriginalInACopiedCluster` and the four other tests with a second incarnation; `ControllerTest.startTimeSurvivesATakeoverAndChangesWithARestartOfAllCoordinators`.
