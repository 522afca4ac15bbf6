# Monitoring: where the numbers come from

## Problem

A browser may reach only one node, a cluster may have 1,000, and coordinators and storage nodes have no HTTP listener. The
page must show freshness, which no single node can measure.

## Collection

| Option | Why not |
|---|---|
| The browser scrapes every node | It needs every node's port and CORS. One `/metrics` response measured 34 to 48 KB. |
| Summaries in the heartbeats | The controller would pay for them all the time, on the loop that detects failures. |
| **One node asks the members on demand** | Chosen: no cost without a viewer, and one round serves all viewers. |

Only the last was built. Its price is that the charts start empty; history is Prometheus's job. Rates are differences per
node, because a difference of cluster totals jumps whenever a node joins, restarts or misses a round.

## Freshness

Age is a proved bound, but proofs are requested every 500 ms, so it showed 377 ms while the stages summed to 20 ms. The page
plots both. The sum of the stages' means is only an estimate: it omits the transfer to the worker, counts a push's response
although the step has begun, and averages over shards where a request needs the slowest one. Against `tuvalu bench` on a
local cluster, on an oversubscribed 32-core machine:

| Events/s | Sum of the stages' means after `log` | Measured freshness p50 | p99 |
|---|---|---|---|
| 20,000 | 26 ms | 31 ms | 73 ms |
| 30,000 | 30 ms | 31 ms | 159 ms |

The sum follows the median and says nothing about the tail, so the page also lists each stage's p99.

## Histograms

Percentiles that a node computes itself cannot be combined over nodes, so every timer has the same 22 fixed buckets. In a
single-threaded loop of 3M recordings, a timer took 56 to 63 ns without them and 126 to 148 ns with them, over five
alternating runs. At 5,000 requests per second that is under 0.1% of a core.

## Mistakes

- The controller's gauges were registered in coordinators, where nothing could scrape them. Every other node now exports how
  long it has not heard an acting controller. With two coordinators killed, that rose by a second per second.
- In the same trial, the member count stayed at three coordinators, because a new placement needs the quorum that was lost.
  The page took coordinators' states from the placement and would have shown 3/3. It now calls them like any other node.
- The first runbook said that events fail when two of four storage nodes are down. In a trial, ingest and training continued
  on the open ledgers.

## A backlog that did not exist

The page inferred a wait in the event log from the replicas' proved age, above 1 s. Proofs are periodic, and once idle logs got fewer
heartbeats an idle age reached 1.5 s, so four of ten refreshes showed a backlog of a second beside a freshness of 25 ms.

| Option | Assessment |
|---|---|
| Raise the threshold | It breaks again at the next change of a heartbeat, and an age also grows while no event waits. |
| Owners report every commit at once, so that the backlog's size is exact | A packet per partition, shard and step, for a chart. |
| **The partition's leader measures the age of its oldest untrained batch** | Heartbeats do not count, so an idle cluster has none. The only allowance is the delay of a commit report, which `Timing` derives. |

## Recent changes

A collector runs only while someone is looking, so it cannot tell a late visitor anything. The controller sees every change and already
stores a record with each placement, so the list is the difference between consecutive placements. It adds no write.
