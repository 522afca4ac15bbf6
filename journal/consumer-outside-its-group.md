# A consumer that cannot join its group reports no lag and no stall

**Found by** the clients tester, a model. While Kafka's offsets topic lacked its minimum of replicas, a restarted consumer left 2,000 records untrained for 80 s, and no alert applied.

**Cause.** By reading: `PollLoop` takes an incomplete join for an empty assignment.

**Open.** No fix was tried, and no test shows it.
