# The lag omits the records behind an open transaction

**Found by** the clients tester, a model. 20,000 records waited behind another producer's transaction while the lag was 0.

**Cause.** By reading: with `read_committed`, Kafka's `currentLag` ends at the last stable offset.

**Open.** No fix was tried, and no test shows it.
