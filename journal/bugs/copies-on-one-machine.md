# Closed ledgers kept two copies on one machine (K8)

**Found by** a model that read the documented limits; the storage tester, a model, reproduced it. After two nodes had moved to a third one's
machine, the verdict was healthy, and the loss of that machine lost steps. The tester also read that a drain and auto-recovery can choose one
target, and that two replacements can share a machine.

**Cause.** Machines were compared only when a ledger was created or appended to. BookKeeper applies a replacement to whatever ensemble it
finds later, and passes the targets that it has already chosen only as exclusions.

**Fix.** Every node's audit counts an ensemble that repeats a machine or a bookie. One node of another machine fetches the entries and then
takes the place by a conditional write (`PlacementRepair`). BookKeeper's own copier was no option, because it replaces every occurrence of a bookie.
The placement avoids the machines of excluded bookies. A drain returns only when its ledgers are complete on three running machines.

**Cost.** A change of `node.machine` copies data, at 32 MiB/s per node. Without a third machine the verdict stays degraded.

**Test.** `ReplicationAuditIT.copiesOnOneMachineAreSeparatedBeforeTheStatusIsHealthy`, `StorageTopologyTest`, and
`MachineAwarePlacementTest.secondReplacementAvoidsTheMachineOfTheFirst`. The race of a drain with auto-recovery was not reproduced on processes.
