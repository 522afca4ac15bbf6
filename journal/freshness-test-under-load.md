# The test of the page's freshness depended on the load

- **Found by** CI.
- **Symptom:** `MonitoringIT` required the page's lower quartile to reach a quarter of the benchmark's median. They were 44 ms and 194 ms.
- **Cause:** The two measure different things. The benchmark's clock also runs during its calls to the replicas, and while its own new JVM waits for a CPU. No stage of a server covers those, so their ratio has no lower bound on a busy machine.
- **Fix:** `FreshnessStagesTest` makes the comparison in virtual time, where each of 12 overviews must be within a factor of 1.5 of the median. `StatusPageIT.freshnessIsTheSumOfTheStagesAfterTheAcknowledgement` checks the page's sum exactly. `MonitoringIT` keeps its upper bound and its idle period. That period of 8 s had to fit into Awaitility's default timeout of 10 s.
- **The same mistake elsewhere:** `SnapshotIT` had to kill a restore of 4,000 rows before its end. It starts another restore if the signal came too late.
- **Cost:** No test bounds the page's figure from below against a client on real processes.
