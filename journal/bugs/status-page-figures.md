# Smaller untrue figures of the status page (M3)

- **Found by** the monitoring tester, a model.
- **Symptom:** A restarted trainer's AUC over a few events was shown as the cluster's. The list of changes gave only the number of the shard that the lag map calls the dense network.
- **Cause:** The AUC is weighted by the events of one interval only.
- **Fix:** A trainer's AUC and log loss count from its 100th event. The list of changes names the dense network.
- **Cost:** A new cluster shows no AUC before then.
- **Tests:** `OverviewCollectorTest.omitsTheAucOfATrainerWithFewEvents` and `ChangeHistoryTest.namesTheDenseShard`.
