# `replay` into a copy of a cluster trained nothing (J3)

**Found by** the operator tester, a model: `down`, `cp -a`, a replay into the original, and a horizon later into the copy. It reported 5,000 duplicates and trained none, with status 0.

**Cause.** The progress file is keyed by the cluster ID, which a copy keeps. After nine tenths of the horizon, acknowledged batches are skipped without a request.

**Open.** `FileReplayerTest.refusesTheProgressOfTheOriginalInACopiedCluster` is expected to fail.
