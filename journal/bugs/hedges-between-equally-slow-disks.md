# Hedges refused requests at 60% of the disks' rate

`DiskOverloadTest.overloadedServingGroupsServeMostOfWhatTheirDisksAllowAndRecover` failed after an unrelated change had shifted the simulation's random numbers. On `5f1c16d4` it fails with 5 of 10 seeds:
after the overload, up to 3 of 120 requests are still refused.

Each disk read 2,650 pages where 1,800 were needed. A member of a serving group hedged a peer's read after 10 ms, although such a read takes 20 ms on those disks, so the budget's minimum rate was always in use.

A read now gives the peer twice the time that its local part has taken, up to 30 ms more. The disks read 2,250 pages, and none of 12 seeds fails. The test is unchanged.
Rows in memory take microseconds, so their hedges keep their time. A read from a slow local disk waits up to 30 ms longer for a paused peer.
