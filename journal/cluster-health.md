# One verdict, and settings that nodes agree on

## Problem

Release 0.1.0 knew only its live nodes. A killed trainer turned "2/2" into a neutral "1/1", `up` returned while a partition
could not be recovered, and `status`, the page and the alerts each had their own idea of health. Nodes also trusted their own
configuration: one trainer with `features.user.ttl=2s` deleted half of the users on every copy.

## Where the verdict is computed

| Option | Why not |
|---|---|
| From the samples that the page collects | Each scrape of each node would call every other node: 67,000 calls/s at 1,000 nodes and 15 s. Samples also cannot name a node that is gone. |
| In the acting controller, sent with heartbeat responses | Needs its own versioning, and a new controller starts without the missing members. |
| **A pure function of the placement** | Chosen. The placement is already stored, versioned and sent to every node. |

Only the last was built. Its price is a placement version for each change of a problem. Messages quote counts and ledger IDs,
so a change of text alone is written at most every 5 s, and free space is not stored at all. Without a quorum the record
cannot change, so `no_controller` is decided by each node, and the page adds the members that do not respond to it.

- **An outage is timed per log, in the controller.** A stuck partition moves to another node every few seconds, and each
  node is ready in between. `up` accepted a node that had been ready once, which is how it missed the outage.
- **A writer must say that it is active.** Reporting only failures would show a log as healthy between its move and the new
  writer's first error.
- **`/readyz` stays about one node.** Failing it everywhere for one stuck partition of four would turn a quarter of the
  batches failing into all of them behind a load balancer.

## Settings

| Option | Why not |
|---|---|
| Refuse a node with another value | No value could change without stopping every node. |
| Adopt the stored values at start-up only | The nodes that restarted first would keep the old value for ever. |
| Agreement among live nodes | The crash of the correct trainer would put the wrong TTL into effect. |
| **Agreement among expected nodes, applied while running** | Chosen. |

Agreement is per key, so `feature_defaults` is expanded for each feature first. Otherwise a new default could take effect
without the override that was meant to accompany it. An owner switches at a step boundary by making a new step builder, which
covers any later learning setting without further code. An ingest node refuses batches until its first placement, because it
encodes labels before it looks for a leader.

## Stopping

A drain in the unit's `ExecStop` would need the API token, would not cover other supervisors, and would move a replica's shards
at every restart. The node handles SIGTERM itself instead. A writer drains only until it writes no log, and a replica only
stops being ready. The cluster still expects both back, so a machine that shuts down cleanly and stays down is reported.

## Listening and advertising

A key for an arbitrary listening address was the first idea. BookKeeper binds either its advertised address or all addresses,
and so do ZooKeeper's quorum ports, so the key is a switch. Clients get a URL of their own, which covers mapped ports.
