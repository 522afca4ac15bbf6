# Control records have a type

**Problem.** `StoredBatch` had 22 fields: events, five kinds of control record that only combinations of fields told apart, and the conditions of an append, which the leader cleared before logging.
Holds and the loss of fingerprints were sources with reserved names, which each count of sources had to filter. `PartitionLeader.appendBatch` had 80 lines.

**Decision.** `StoredBatch` has events or a `oneof` of control records. `AppendBatchRequest` has the conditions, so the leader logs the received batch without building it again.
`DuplicateDetector`, `SourceFences`, `SourceHolds` and `PartitionBudgets` each make one check. `LegacyEventEntries` and `LegacyPartitionHeaders` convert old data when it is read, at the cost of a second parse.

The public API keeps the reserved names, and `ControlRecords.splitUpdate` translates them. New calls would have changed the runbook and gained an operator nothing.
`#offsets-lost-before/` stays a pseudo-source, because snapshots carry it and consumers read it with the offsets.

**Unknown actions.** The retry of a source's saved batch got `INVALID_ARGUMENT` once its action was removed. The public server also refused an action that its node had not yet learned of,
or that had left the placement's list of 256 removed ones. Now only the leader refuses an action, after its search for the original, and that list is gone. An unknown action therefore costs one append's time,
and gets `UNAVAILABLE` while the partition has no leader. No other validation of a write depends on a setting that can change.
