# `consume` could wait for a partition forever without a sign (L5)

- **Found by** the clients tester, a model.
- **Symptom:** A consumer that could not reach one of two brokers stopped training its partitions, with a lag of 0 and no stall. The same tester suspected such a wait after Kafka is restored from a backup, whose leader epochs are below the consumed one.
- **Cause:** A poll reports neither an unreachable leader nor one that it takes for stale, and any broker's response reset the stall time.
- **Fix:** `EpochMonitor` asks the leader of each assigned partition for its epoch once a second. The stall time is reset only when all have responded. An epoch that stays below the consumed one for 30 responses fails the command, which names the source to set.
- **Cost and limits:** One more request per broker and second. On real processes, a consumer that was started after such a restore failed through Kafka's own check for a truncation. The check of the epoch is for a consumer that keeps running, and has only its unit test.
- **Test:** `EpochMonitorTest`.
