# Finished replays left no room for a Kafka source

- **Found by** a model that read the manual. A replay per minute fills four partitions in 11 days. After that, a new topic, partition or consumer group got `TOO_LARGE` too.
- **Cause:** A partition had one limit of 4,096 for all sources, and those of replays never leave.
- **Fix:** The sources of replays have a limit of their own. A restore's check counts in the same way. No format changes, and a leader of 0.2.0 keeps a longer list, but adds nothing to it.
- **Cost:** One pass over a partition's sources for each new one. The limit of 8 MiB is still shared.
- **Tests:** `SourceLimitTest.finishedReplaysLeaveRoomForANewSource`, which was expected to fail, and `RestoredSourcesTest.restoresSourcesBesideAPartitionFullOfReplays`.

**Still open:** replays themselves stop at their limit, before their first event and with a remedy (`finishedReplaysLeaveRoomForANewReplay`). These options were compared by reasoning, and none was built:

| Option | Verdict |
|---|---|
| A higher limit | Half of a partition's bytes hold about 20,000 small replays, which is 55 days. Each run lists them all several times. |
| Forget the oldest finished replays | Their files would be trained again without a word. |
| The same, with a marker of the time before which inputs are refused | It works only for events with timestamps. The released command does not know a new marker, and the existing one also stops `consume` for a new partition. |
