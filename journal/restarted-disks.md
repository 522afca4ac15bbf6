# A restarted disk proves no absence

## The problem

An entry is acknowledged by two of three storage nodes. After a power loss, one of the two returns with the end of its journal
damaged, and the third never received the entry. Both say "no such entry", BookKeeper stops at two such responses, and the ledger
is closed while the intact copy is online. ZooKeeper has the same gap: the damaged server and the lagging one are a majority.

The wrong assumption was that damage at the end of a log is a write that was never fsynced. A zeroed end is worse still, because it
leaves nothing to detect.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Distrust a disk whose last record is torn | Misses a zeroed end, and a block-level snapshot. |
| Store the fsynced length in a second file | A second fsync per append, on the disk that is in doubt. |
| Always wait for all three responses | Every takeover beside a paused node takes the 5 s timeout instead of about 40 ms. |
| Distrust only unclean starts | Needs a stored bound, so that a later clean stop does not erase the doubt, and trusts the index's log after a clean stop. |
| After a start, wait for all three without a limit | A power loss that destroys one machine needs an operator. |
| After any start, ask everyone who is reachable, and give an absent node 15 s | **Chosen.** No stored format changes. |

Without the 15 s, the order in which machines boot would decide. The value is a judgement: it is added to an outage once for the
coordinators and once for the storage nodes, and only if one of them stays down. In one run on a busy 32-core machine, a local cluster whose
processes were all killed acknowledged again 46 s after its restart without one coordinator and one storage node.

## Storage nodes

A node answers "unauthorized" for a missing entry of any ledger that is older than its process. That fails BookKeeper's recovery, also
the one inside auto-recovery, and `ExhaustiveRecovery` takes over. It must tell a restarted disk from a copied one, and the protocol has no
further error code, so it reads two entry IDs that no ledger reaches. A payload in the response would have been simpler, but version 3 of
the protocol adds the ledger's last confirmed entry to it, and so fails on a node that has none.

A paused third node costs one timeout in BookKeeper's recovery and a second in the probe, which together exceed the call's 10 s. The probe
therefore waits only 2 s for a node that is not registered.

An end on which three restarted disks agree is not padded with heartbeats. One faulty disk cannot have shortened it, and padding would add
20,000 entries per partition to every restart of a cluster.

## Coordinators

Every start abstains, and the existing promotion picks the majority with the newest data. I first meant to expire the report of a silent
peer, but ZooKeeper resends a vote only when it hears nothing, so a live peer can be silent. A server outside that majority votes after twice
the timeout instead.

An abstaining server receives a snapshot, which leaves a gap in its transaction log. That was rare and is now the rule, so no peer
catches up from a log file any more.

A promotion restarts the election, which also became the rule, and exposed a race. The cancelled election sets ZooKeeper's current vote to
null, and the next one changes the server's state just before it sets the vote. A message from the third server in that interval killed the
receiver thread, so that server never joined. `GuardedQuorumPeer` therefore ignores a null vote.

## Compaction after a corrupt size

| Option | Result |
|---|---|
| End the scan | The former behavior: compaction then deleted the file with the entries that followed. |
| Fail the scan | Every power loss can leave a torn end, and that file would never be compacted. |
| Search for the next valid checksum | A client's payload can imitate a record. |
| Search for the next position to which the index points, and verify all ledgers again | **Chosen.** |
