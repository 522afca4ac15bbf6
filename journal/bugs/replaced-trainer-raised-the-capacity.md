# Replacing a trainer lets the model outgrow the cluster

- **Found by** the operator tester, a model, on real processes. A third trainer joined two with a full table, and one of those was drained. The table grew from 262,144 to 376,832 rows, and the loss of another trainer then stopped all training.
- **Cause:** A new name replaces only a node that is already down or draining. In the other order both count for an hour, and a capacity never shrinks a table.
- **Failed attempt:** The controller paired a node that joined at the capacity with the next drain in its role. The tester's script then passed. But a scale-out followed by a rolling restart looks the same, and evicted rows at the former capacity. Lost rows are worse than this outage, so the change was dropped.
- **Open:** The controller cannot tell whether a drained node returns; `remove` tells it. A growth limit would [pause training](drained-trainers-paused-training.md) in an ordinary drain.
- **Test:** `RowCapacityTest.replacementOfATrainerKeepsTheCapacity` is expected to fail.
