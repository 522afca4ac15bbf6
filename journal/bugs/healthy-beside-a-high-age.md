# The status page showed "healthy" beside an age of 41 s (M3)

- **Found by** the monitoring tester, a model, for one refresh after a paused replica had resumed.
- **Cause:** The verdict came from the placement, which has a delay from a replica's second check on, whereas the age came from the latest sample.
- **Fix:** `ClusterSnapshot` adds `replica_lagging` and `training_behind` from the same samples. A copy without a proof has no known delay, and does not count.
- **Cost:** One sample suffices, so the page and `/v1/health` can report a short delay that `/readyz` and the metric never do.
- **Tests:** `OverviewCollectorTest.verdictReportsALagThatTheSameOverviewShows` and `verdictReportsAnAgeThatTheSameOverviewShows`.
