# Smaller untrue figures of the status page (M3)

- **Found by** the monitoring tester, a model.
- **Symptom:** A restarted trainer's AUC over a few events was shown as the cluster's. The list of changes gave only the number of the shard that the lag map calls the dense network. "Healthy" stood beside an age of 41 s for one refresh.
- **Cause:** The AUC is weighted by the events of one interval only. The verdict comes from the placement, which has a lag from a replica's second check on, whereas the age comes from the latest sample.
- **Fix:** A trainer's AUC and log loss count from its 100th event. The list of changes names the dense network.
- **Open:** The verdict's delay. A verdict from one sample would be degraded before the first proof of every new copy. The page also keeps its verdict for the 5 s of its request's timeout when its own node is paused.
- **Tests:** `OverviewCollectorTest.omitsTheAucOfATrainerWithFewEvents` and `ChangeHistoryTest.namesTheDenseShard`. `OverviewCollectorTest.verdictReportsALagThatTheSameOverviewShows` is expected to fail.
