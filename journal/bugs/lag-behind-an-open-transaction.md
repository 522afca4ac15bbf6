# The lag omitted the records behind an open transaction

**Found by** the clients tester, a model. 20,000 records waited behind another producer's transaction while the lag was 0.

**Cause.** With `read_committed`, Kafka's `currentLag` ends at the last stable offset.

**Fix.** The lag ends at the high watermark, which the probes of `EpochMonitor` already fetched each second.
The stall time does not count this wait: Kafka and the cluster respond, and a healthy producer may keep a transaction open for longer than the 60 s of `TuvaluConsumerStalled`.

**Cost.** The lag of a newly assigned partition is known a second later. Uncommitted records count toward `TuvaluConsumerLagging`.

**Test.** `PollLoopTest.lagIncludesTheOffsetsAfterTheLastStableOffset`.
