# The preview's `restore` command brought deleted users back (Q5)

**Found by** the operator tester, a model. The command of b18306a restored a snapshot into an upgraded cluster, and 10 of 10 deleted users returned.

**Cause.** That command sends no restore ID and knows no record of deletions. Its operations passed for an import.

**Fix.** Ingest refuses `replaced_range` and `dense_model` without a restore ID, and names the remedy. Every operation of the old command's first pass has a range, so it changes
nothing. Trainers still apply such operations from the log.

**Cost.** A program that sends these fields itself must begin and finish a restore, as `ModelLifecycleTest` does.

**Test.** `ModelLifecycleTest.refusesOperationsThatAnOwnerCouldNotApply`.
