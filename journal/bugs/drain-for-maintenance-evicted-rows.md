# A drain for maintenance evicted rows

A model tester drained one of four trainers at 60% of the capacity, trained up to 90%, and started it again. 17,608 rows were gone.

A drained node left the capacity at once if the model fitted on the others. It now has the same 10 minutes to return as when the model has outgrown them.
[A longer drain](../membership-and-capacity.md#a-drain-that-outlasts-the-grace) cannot be told from a scale-in.

`MembershipCapacityTest.modelGrowsDuringADrainForMaintenance` tests it. Two cases of `RowCapacityTest` asserted the immediate fall, and now assert it after the grace.
The cost is that a model can outgrow the remaining nodes by 10 minutes of new rows after a permanent drain.
