# Drained trainers paused training for an hour

- **Found by** the developer of [that pause](trainer-outage-without-disks.md), and on real processes by the core tester, both models. Without disks, three of four trainers were drained, and new rows then paused training. `tuvalu remove`, which the verdict advises, did not know those trainers.
- **Cause:** A drained node counts toward the row capacity for an hour, so that maintenance evicts no row. Only a missing node could be removed.
- **Fix:** `remove` also takes a stopped node that still counts.
- **Cost:** The pause remains until the operator chooses between waiting and eviction, and the verdict does not name the drained trainers. A mistyped name is refused only after the drained nodes before it have been removed.
- **Test:** `MemoryLimitTest.outageOfSeveralTrainersPausesTrainingInsteadOfEvicting`, with `drained and removed`.
