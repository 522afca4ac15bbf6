# Probes, planned stops and the verdict of a layout

## The port of the probes

Coordinators and storage nodes had no HTTP listener, so a StatefulSet could wait only for an open port, which a storage node has before it has fetched what it missed.

| Option | Result |
|---|---|
| The next free port of the role | A storage node has one port, and existing machines run several on consecutive ports. The first would take the second's. |
| HTTP on `node.port`, told apart by its first bytes | A bookie listens only after ZooKeeper has a quorum, so liveness would fail exactly while a node must be left waiting. With TLS that port also requires a client certificate. |
| `node.port` + 10000 (chosen) | No dense layout has it. If it is in use anyway, the node warns and runs. |

The other roles' probes were no safe gate either. A restarted holder is ready at once, because it reads its peers' copies, and so is a trainer whose shards have moved
away. A rolling restart could therefore stop the last loaded copy. Their probes now also wait for the second copies, once per process, and not after an outage.

A storage node's readiness covers only its own copies. With the cluster's count of under-replicated ledgers, every storage node would be unready throughout a zone's outage.

## A verdict that was degraded forever

Four storage nodes in three zones, or any two zones, made the verdict `degraded` permanently. An alert then pages forever, a real fault changes nothing, and a script that waits for `healthy` never ends.
Each risk is now evaluated twice: as it is, and with every expected node running. What remains in the second case is a notice. It stays among the reasons, where operators
already look, and does not count for the verdict.

## Replicas that were scaled down

A drain in a `preStop` hook would also run at every restart. Expiring every missing replica would hide crashes. Only a replica that announced its stop now leaves, after
`controller.replica_grace`. A holder does not: its memory counts toward the row capacity, so a slow restart would evict rows.

## The chart

One StatefulSet per role and zone needs no lookup of the zone, but Kubernetes updates StatefulSets concurrently, which would restart all three coordinators at once. The chart
has one per role, and each pod reads its node's label.
