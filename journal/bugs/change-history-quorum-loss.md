# The list of changes omitted a loss of the coordinators' quorum (M2)

- **Found by** the monitoring tester, a model. A pause of two coordinators had no entry, or only one on missing storage nodes, which were running.
- **Cause:** No placement is written without a quorum, and the next controller may itself have been paused. Storage nodes lose their ZooKeeper sessions meanwhile.
- **Fix:** Each node counts the heartbeats that no acting controller has answered, and reports an outage until 15 s after its end. The controller records it once if most nodes report it.
  A storage node that disappears in that time is listed as not registered. The verdict still calls it missing, because new ledgers cannot use it.
- **Cost:** Two fields in a heartbeat, and at most one more placement after an outage.
- **Tests:** `HealthTest.overviewListsALossOfTheCoordinatorsQuorum` and `ChangeHistoryTest.attributesAnUnregisteredStorageNodeToAnOutageThatMostNodesReport`.
