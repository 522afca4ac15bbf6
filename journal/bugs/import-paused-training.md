# An import passed its capacity check and paused training

- **Found by** the operator tester, a model, on real processes. Without disks, three of four trainers were drained. An import of 240,000 rows stopped after about 169,000, with every shard paused.
- **Cause:** The checks of `import` and `restore` knew the row capacity, but not the [growth limit](trainer-outage-without-disks.md).
- **Fix:** `ShardLifecycle.growth_limit` gives that limit, and both commands fail before any change if a shard would reach it. `--allow-eviction` does not lift the check, because a shard evicts nothing there.
- **Rejected:** Lowering `row_limit`. Snapshots store it, and a restore accepts any snapshot whose limit is at most the cluster's.
- **Cost:** Under a growth limit, both commands always count their rows first. One field of the API, which snapshots omit. A limit that arises during a command still pauses it.
- **Test:** `ImportTest.refusesAnImportOrARestoreThatWouldPauseTraining`.
