# A lost copy was never rebuilt while its planned target could not copy

**Found by** a tester, a model, who read the removal of [auto-recovery](../one-repairer.md) before its release.

**Cause.** A hash selects one target for each copy, and only a change of the topology selected another. A node that reached the coordinators but not the
sources stayed the target, so its share of the ledgers kept two copies although another spare node could take them.

**Fix.** After 30 s, a second target begins the rebuild of an unavailable copy too, and every further 30 s the next one does. The conditional write of the metadata
admits one of them. A node does this after its own relocations, and in reverse order.

**Rejected.** Letting every target begin after one timeout. All spare nodes would fetch a large ledger from the same two sources at once.

**Cost.** A rebuild that takes over 30 s can be done more than once. The surplus copies stay until their ledger is deleted. The rate of a long rebuild was not measured.

**Not covered.** A copy that is running, and only misplaced, still has one target. So has a copy for which the zone rules permit only one.

**Tests.** `RebuildFallbackIT`, in which a long `storage.repair_delay` keeps one spare node from copying, and `StorageTopologyTest.retriesOfARebuildRotateAmongTheOtherTargets`.
