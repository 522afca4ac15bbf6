# `restore` failed at the sources, after it had replaced the rows

- **Found by** three testers, all models. Four sources with 1 MiB of state each failed every attempt with `4194568 bytes exceed the limit of 3848576`, and two did with `--rewind-sources`.
  A snapshot whose sources, with those of the target, exceeded 4,096 in a partition failed likewise. Each left `restore_incomplete`, which blocks snapshots.
- **Cause:** The updates were divided only by count, and `expected_sources` repeated each state. Nothing compared the sources with a partition's limits before the first change.
- **Fix:** `SourceUpdatePlan` ends an update at 256 KiB, and sends a larger source alone. The sources that grow most come last, because only a partition's last update may pass its 8 MiB.
  Before the restore begins, the plan applies its updates to a copy of each partition's sources, and refuses with the limit and a remedy. An expected source has only a name and an offset.
- **Limits:** The check does not count stored placeholders, whose partition is unknown, or sources that are added while the restore runs.
- **Cost:** One call per 256 KiB of sources, and one routing hash per source and partition.
- **Tests:** `RestoredSourcesTest.restoresAPartitionThatIsFullOfLargeStates` and `restoreChangesNothingIfAPartitionCannotStoreItsSources`. The simulated command now meets the gRPC server's message limit.
