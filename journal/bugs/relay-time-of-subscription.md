# The freshness chart showed a relay delay that did not exist (M1)

- **Found by** the monitoring tester, a model.
- **Symptom:** On a new cluster the chart showed about 40 ms, of which 32 ms were "relay", for a measured freshness of 9 ms.
- **Cause:** Half of the latest round trip was added to every step. The first includes the opening of the stream, and the next follows 512 KiB of steps.
- **Fix:** The estimate is the shorter of a stream's latest two round trips, and 0 until there are two. A credit per second also passed the test, but adds messages to every stream for a metric.
- **Cost:** The first 512 KiB of a stream omit the network's one-way latency from the relay stage.
- **Test:** `ShardFollowerTest.stepAgeExcludesASlowSubscriptionAfterAFewSmallSteps`. The test of half the round trip sends an earlier echo first, and keeps its assertion.
