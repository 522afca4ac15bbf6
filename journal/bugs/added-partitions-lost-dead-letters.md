# Added partitions lost their dead letters

A model tester added partitions while four consumers ran. All dead letters of 7 of 56 new partitions then counted as another cluster's.

Every consumer stores the offset of a new partition by an empty batch, and each of those began a span with a random ID. An empty range passes the comparison of offsets, so the last one replaced the span
under which the partition's owner already wrote its dead letters.

Only a batch that advances the offset now changes the state, and the cluster saves exactly one of those. `SharedDeadLetterTopicTest.emptyBatchOfAnotherConsumerKeepsTheOwnersSpan` tests it. It changes no format.
