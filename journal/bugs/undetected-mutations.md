# Four mutations that no test detected

**Found by** a full run of `scripts/mutation-check`, in which 82 of 86 were detected.

| Mutation | Why it passed | Change |
|---|---|---|
| `trainer-ignore-evictions-during-restore`, `trainer-restore-concurrently-deleted-row` | A restore sends the dense network before its rows since the fix for reordered features. The tests inject their fault before an operation of a given index, so it came before the rows instead of among them. | The index does not count that operation. |
| `trainer-clock-runs-in-outage` | Expiry also trails by the backlog's age, which alone protects the simulation's row. | The patch names `ShardClockTest`. |
| `ingest-begin-restore-in-any-partition` | The simulated shards agreed anyway. | `RestoreOrderTest` reads the partition. |
