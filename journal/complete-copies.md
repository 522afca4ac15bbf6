# Counting complete copies

Readiness, the verdict and `check-stop` each counted something other than copies: a node's own ledgers, registered nodes, and nodes that were about to stop.
Testers, which are models, lost acknowledged batches through each: [937 of 990](bugs/ready-before-rebuild.md), [2,104 of 2,381](bugs/incomplete-copy-on-a-read-only-node.md)
and [40 of 40](bugs/check-stop-permitted-a-last-copy.md).

`LedgerCopies` now combines the registrations with the incomplete ledgers that each member already stored. A node's audit derives its readiness, its repairs
and its report from that, and the verdict and `check-stop` read the reports. Only the chosen options below were built; the others were rejected by reasoning.

## When a storage node is ready

| Rule | Outcome |
|---|---|
| Every ledger has three complete copies | With a zone down, or one of three nodes, no node is ever ready, and a rollout stops. |
| The new node has its predecessor's copies | Other nodes take over some of them, and a second restart would have to remember the predecessor. |
| **No needed ledger waits for the rebuild of a replaced disk** | Needs no new state. A whole cluster's start and a missing zone replace no disk, so they do not wait. |

All storage nodes apply the rule, so a disruption budget also holds evictions back. Nodes find each other by names that do not depend on readiness.
A ledger whose disks are all replaced does not count, or nothing would be ready until `tuvalu recover`.
With three nodes of which one is down, a replaced disk stays unready until that node returns: the open ledgers have one copy, and fencing them would stop the logs.

## Evidence for `check-stop`

| Source | Outcome |
|---|---|
| The placement | Up to 12 s old. |
| Each node's `/readyz` | A stalled disk passes for 5 s. |
| A new internal call | Unavailable during the rolling upgrade that needs it most. |
| **Two increments of each disk counter after the request** | Proves an fsync and a write to the quorum, also on the previous release. |

A coordinator outside the quorum still increments its counter through another server, so the probe also sends it the existing call that describes a wait for the quorum.
An audit can still be 5 s old, so a node that missed entries without losing its registration may count as complete for that long.
