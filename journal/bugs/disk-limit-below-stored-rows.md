# With `table.max_disk = 0`, a model with dormant rows never loaded (T6, O7)

The tables tester and the operator tester, both models, restarted a cluster with that setting. The nodes deleted their files, and could then load no shard.

**Cause.** Dormant rows can be loaded only into files, and nothing compared the limit with the rows that a node had.

**Fix.** A node refuses to start, and deletes nothing, if its files exceed `table.max_disk`, or if it has files and has lost direct I/O. `tuvalu up` refuses the value before it
stores it. The error names the size, and `table.max_rows` as the way to shrink the model.

I did not make the setting evict the dormant rows: one mistyped value would then delete most of a model.

**Cost.** The operator deletes `dormant-rows/` of a node that will not store its rows again.

**Test.** `LocalDiskTest.refusesALimitBelowTheStoredRowsAndKeepsThem`.
