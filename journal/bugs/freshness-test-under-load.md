# The test of the page's freshness depended on the load

- **Found by** CI.
- **Symptom:** `MonitoringIT` required the page's lower quartile to reach a quarter of the benchmark's median. They were 44 ms and 194 ms.
- **Cause:** The two measure different things. The benchmark's clock also runs during its calls to the replicas, and while its own new JVM waits for a CPU. No stage of a server covers those, so their ratio has no lower bound on a busy machine.
- **Fix:** `FreshnessStagesTest` makes the comparison in virtual time, where each of 12 overviews must be within a factor of 1.5 of the median. `StatusPageIT.freshnessIsTheSumOfTheStagesAfterTheAcknowledgement` checks the page's sum exactly. On real processes, `MonitoringIT.pageShowsAtLeastAQuarterOfTheMeasuredFreshness` keeps the factor of four. Its client subtracts the duration of a second call that need not wait, which removes its own delay. At a load average of 130 it measured 8.3 ms, and the page showed 10.9 ms. The idle period of 8 s, which had to fit into a timeout of 10 s, is now 80 samples.
- **Rejected attempts:** At first no test on real processes had a lower bound, and `SnapshotIT` repeated a restore that ended before its signal. Another model found both easier than the originals: the loop could hide a missing `restore_incomplete`.
- **Cost:** About 10 s of test time.
