# Changes of the members keep the stored rows

The [declared capacity](declared-capacity.md) was a function of the members alone, with one exception for a cluster that gains zones. Model testers found three ways in which a change of the members
took it below the stored model, so that each new row evicted a trained one: a [join](bugs/join-lowered-the-capacity.md), a [drain](bugs/drain-for-maintenance-evicted-rows.md) and a [small disk](bugs/small-disk-stopped-demotion.md).
Reading gave more: the first node of a second machine, a replica with little memory, and a restart on a smaller volume.

A capacity below the model makes nothing fit, because it only stops growth. So the planner now asks what the lower value would protect.

| The capacity would fall for | Rule while the model exceeds the lower value |
|---|---|
| The spare for the loss of a machine or zone | It stays, as far as all members together hold it. The reason names the risk. |
| A node that has joined, or restarted with lower limits | That node is no member. The planner proposes it again in each round, so no format changes. |
| A drain | The node counts for 10 minutes, whatever the model's size. |

| Option | Result |
|---|---|
| Record the zone coverage per role | Not built. It fixes the tester's case, but not the second machine or an undersized node. |
| Ignore the smallest nodes of a role, without any state | Not built. It needs a bound on their number, and any bound evicts when one more joins. |
| Give an undersized trainer no shard | Not built. The shard planner already gives it only the standbys that fit. It lacked one rule: an owner whose shards outgrow it now hands one to its standby. |
| Count a drained node until `tuvalu remove` | Not built. See below. |

## A drain that outlasts the grace

Maintenance and a permanent scale-in send the controller the same messages. If a drained node counted for ever, the documented replacement, a join followed by a drain, would let the model
grow until the remaining trainers had no standbys and could not absorb a loss. If it does not count, a model that reaches the others' capacity evicts. No rule avoids both, so the grace stays at 10 minutes,
and longer maintenance uses SIGTERM, after which a node counts without a limit.

The grace ends early if the node's return would prevent nothing: the model is full, or exactly at the others' capacity in the round that finishes the drain. The first version tested that equality in every round. A model tester grew a model at 10 events/s through that size, which ended the grace and evicted 12,000 of 112,000 rows. If so many trainers are drained that the owners cannot hold the capacity, it is what they hold.
My first version let them pause and then ended the grace, and a step overshot the lower capacity by 8 rows.

## Cost

A join during which no trainer has loaded some shard lowers the capacity only once that shard is loaded. The planner computes the limits twice more for each undersized node in each round.
`MembershipCapacityTest` draws joins, drains and returns with zones, disks and undersized nodes, and requires every row.
