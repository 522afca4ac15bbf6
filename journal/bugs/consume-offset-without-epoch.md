# A truncation went undetected after `--skip-to` (C6)

- **Found by** the clients tester, a model.
- **Symptom:** After `--skip-to end`, an unclean election removed 400 offsets and new records reused them. Those were never trained, and the command exited with 0.
- **Cause:** The skip stored its offset without a leader epoch, which Kafka needs to detect a truncation. So did `sources --set`, and the position of an empty fetch could replace one that had an epoch.
- **Fix:** A resolved position has the epoch of the current leader. A consumer adds that epoch to a stored offset without one, and ignores a fetch that does not advance.
- **Cost and limits:** None. A truncation between `sources --set` and the next consumer of that partition remains undetectable, because that command does not call Kafka.
- **Test:** `ConsumeIT.storesAnEpochWithAnOffsetThatWasSkippedToOrSet`, `PartitionPipelineTest.keepsTheEpochAfterAnEmptyFetch`.
