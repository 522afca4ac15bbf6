# Two zones per acknowledgement

**Problem.** Ledgers were placed by machine only. A model that tested as an operator isolated one of three zones: it kept acknowledging, and its
destruction lost 85 of 687 and 95 of 361 acknowledged batches. Killing a zone stopped training in two of three runs, because a ledger with two
nodes there cannot be recovered. With `node.machine` set to the zone, nothing was lost, but no ledger could be created during the outage.

Three zones with a quorum of 2 are safe by themselves. The decision is about the time in which only two zones run.

| Option | Assessment |
|---|---|
| 2+1 with a quorum of 2, and BookKeeper's `enforceMinNumFaultDomainsForWrite` | Rejected from the source of 4.18.2; not built. `PendingAddOp` keeps a replaced bookie in its set of acknowledgements, and does not replace the only node of the second zone when it fails. Recovery still needs two responses, so losing the larger zone just after the first one's return blocks the log although the third node has everything. It also adds a check to every append. |
| 1+1 with two copies | Safe and native, but one more disk failure during the outage leaves a single copy, and the ensemble size cannot grow afterwards without rewriting the metadata. Not built. |
| **2+1 with a quorum of 3** | Chosen. The quorum is in the ledger's metadata, so BookKeeper's own appends, ensemble changes and recovery obey it, and one node alone can fence the ledger and prove its end. |

The rule is one inequality: no zone has as many of a ledger's nodes as its quorum. The append path is unchanged.

**Cost.** A 2+1 ledger waits for its slowest node. A node that stops responding would hold appends and recovery until the request timeout of 5 s, so the
health monitor closes its connection after 1 s if the healthy nodes can store a ledger. With a paused node an append then took 1.1 s and a
recovery 1.3 s (one run of `ZoneMembershipIT` at a load average of 130). The condition keeps a writer that was itself paused from closing every connection.

**Repair.** BookKeeper calls one `replaceBookie` for open and for closed ledgers, and does not say which. A lenient rule there would let a recovery
acknowledge in one zone, so it is strict, and auto-recovery finds no target while a whole zone is gone. `PlacementRepair` makes those copies after
`storage.repair_delay`, and moves them back. Auto-recovery logs its failed attempts meanwhile. It starts them at once, because its auditor ignores the delay when two bookies are lost.

**Mixed states.** Zones come from the stored membership, since an isolated zone sees only its own registrations. Three treatments of a node without a zone were considered.
Ignoring zones until every node has one lets one forgotten key disable the rule. Excluding such nodes puts all load on the first three that restart. A node without a zone
therefore counts as a zone of its own, which never stops more writes than the final state, and the verdict claims nothing until it has one.

**Wrong guesses.**

- `ExhaustiveRecovery` seemed to need no change. With a quorum of 3 its test of the unreachable nodes would have closed a ledger whose tail was in one zone, so `RecoveredTail` substitutes them.
- The audit took the writable nodes from the placement, which follows ZooKeeper with a delay. A returned node could have reported no misplaced ledger in its first audit. Found by reading.

**Results.** Local clusters of 18 processes on 32 cores, at a load average of 60 to 180 from other work. The history checker found no violation in any zone fault.

| Fault | Longest acknowledgement, one value per run |
|---|---|
| A zone's power loss or destruction | 1.1 s, 1.2 s |
| A trainer and an ingest node restart during the outage | 1.1 s, 2.3 s |
| A second zone is destroyed just after the first has returned | 1.7 s, 2.2 s |
| A storage node and a coordinator restart during the outage, which suspends the coordinators' quorum | 6.0 s |

The operator's isolation by packet filters was repeated six times, and the isolated zone acknowledged nothing. The latency of a 2+1 ledger and the repair at peak load were not measured.
