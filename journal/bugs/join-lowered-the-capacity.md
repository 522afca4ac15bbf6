# A trainer's join lowered the capacity, and rows were evicted

A model tester gave a cluster in one zone, at 85% of its capacity, a replica and then a trainer in a second zone. The capacity fell from 131,072 to 84,992, and all 6,556 further rows evicted trained ones.

The replica made the cluster count as covering zones, at no cost, because the trainers still shared one. That flag was permanent, so the next trainer had to hold every shard alone, whatever the model's size.

The spare for a loss [no longer takes the capacity below the model](../membership-and-capacity.md), and neither does an undersized node.
`MembershipCapacityTest.firstNodesOfASecondZoneEvictNoRow` and `RowCapacityTest.firstNodeOfASecondMachineKeepsTheCapacityOfAModelThatNeedsIt` test it.
