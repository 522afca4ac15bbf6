# An unknown consumer lag was reported as 0 (the remainder of L5)

- **Found by** the clients tester, a model, with a consumer that could not reach one of two brokers.
- **Cause:** Kafka's consumer reports the last end that it saw, and an unknown end counted as 0.
- **Fix:** `tuvalu_consumer_lag_offsets` is absent while a partition's end is unknown, after 5 s without a response of every leader, and once it is a minute old. `TuvaluConsumerStalled` covers those cases.
- **Cost:** A dashboard of that metric has gaps.
- **Test:** `ConsumerMetricsTest`.
