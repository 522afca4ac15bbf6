# A step above the row capacity lost its busiest row (K1, K5, K17)

Two acceptance tests had failed on this, and had been changed to avoid it (K61). The tables tester, a model, confirmed three effects of one batch
with more rows than the capacity: the row that all events named was evicted, a busy new row was never created, and `table.max_rows` was exceeded until
the next step.

**Cause.** The rows of one step have one update time, and ties went by position. The step kept its first keys. Only the capacity of the memory limited
its insertions, not `table.max_rows`.

**Fix.** Among equal update times, the row with fewer events is evicted first. A step inserts only what fits within both limits: the new rows with the
most events, or for an operation those with the shortest idle time. `KafkaRunbookIT` and `SnapshotIT` have their original workloads and limits.

**Cost.** None below the capacity. The new rows that do not fit still count as inserted and evicted.

**Tests.** `RowCapacityTest.keepsTheBusiestRowAmongThoseOfOneStep`, and `ExpiryTest.neverExceedsMaxRowsInALargeStep`, which replaces a test that expected
the excess.
