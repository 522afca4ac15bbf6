# `replay` brought back deleted IDs

- **Found by** a tester, which is a model. A deleted user had her five earlier events again after the replay of an older file, and after `restore --rewind-sources` and a repetition.
- **Cause:** Only `consume` read the record of deletions.
- **Fix:** Both commands share `DeletionFilter`. A replay's batch names the barrier at which it read the record, so a concurrent deletion fences it, and it is filtered again. The command reports the dropped events.
  An event without a timestamp counts as older than every deletion, as a Kafka record does: the other choice would bring a deleted user back from any file without that column.
  Events that are older than a truncated record need `--allow-unrecorded-deletions`.
- **Cost:** A replay now needs the trainers for its first batch, and after an ingest failover or a deletion of one of its IDs; it waits until they have caught up.
  `ReplayRecoveryIT` therefore kills them after the first events instead of before. It no longer loses a source's beginning, which the barrier now covers; only `FileReplayerTest` has that case. Each ID that precedes the latest deletion costs one SHA-256.
- **Tests:** `DeletionRecordTest.replayOfOlderEventsBringsBackNoDeletedUser`, and `FileReplayerTest.filtersABatchAgainAfterAConcurrentDeletion` with its four neighbors.

**Still open:** a user who returns after her deletion is not trained from a file without timestamps (`trainsAReturnedUserFromAFileWithoutTimestamps`).
Such a file has the same bytes as one from before the deletion, so no rule is right for both. Its modification time does not decide it, because a copy or a download renews that.
A refusal would stop every later file for the sake of one user.
