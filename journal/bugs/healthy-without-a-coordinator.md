# Two of three coordinators were healthy after a `remove`

**Found by** a tester, a model, which removed a lost coordinator. The verdict became `healthy`, although the next restart of a coordinator would end the quorum.

**Cause.** The verdict and `check-stop` took the quorum's size from the expected members, but ZooKeeper takes it from `cluster.coordinators`.

**Fix.** Both count `cluster.coordinators`, and `node_missing` names an address without a member. Refusing the `remove` would not have covered
a cluster that had already run it, or a coordinator that never joined.

**Cost.** None.

**Tests.** `HealthTest.lostNodeIsNamedAfterEveryOtherNodeHasRestartedUntilItIsRemoved`, which had expected `healthy`, and `StopCheckTest.countsRemovedCoordinatorsTowardTheQuorumSize`.
