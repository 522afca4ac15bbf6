# Retention deleted an added partition's records without a report (C4)

- **Found by** the clients tester, a model.
- **Symptom:** A partition was added while the consumer was down, and retention deleted its records. The next start exited with 0.
- **Cause:** Any partition without an offset started at its first retained record, as for a new group.
- **Fix:** A new group stores the offsets of all partitions at its start, the highest first. A partition above the highest stored one was added, and starts at 0, so Kafka reports the deleted range. The simpler rule "the group has some offset" was rejected: two consumers of a new group that start together would report a loss falsely.
- **Cost and limits:** A new group waits until every partition has a leader.
- **Test:** `ConsumeIT.reportsTheDeletedRecordsOfAnAddedPartitionButNotThoseBeforeANewGroup`.
