# A consumer that could not join its group reported no lag and no stall

**Found by** the clients tester, a model. While Kafka's offsets topic lacked its minimum of replicas, a restarted consumer left 2,000 records untrained for 80 s, and no alert applied.

**Cause.** `PollLoop` took an incomplete join for an empty assignment.

**Fix.** From its start, and from each revocation or loss of its partitions, until the next assignment, the lag is absent and the stall time grows. A member with an empty assignment still reports 0.

**Cost.** The lag has a gap during each rebalance.

**Tests.** `PollLoopTest.reportsAStallAndNoLagUntilItJoinsItsGroup` and `reportsAStallAndNoLagDuringARebalance`.
