# Nodes failed their readiness probe directly after `up`

- **Found by** `ExamplesIT` at a load of 240: a gRPC health check after `up` got `NOT_SERVING`. The test was first changed to wait for a minute.
- **Causes.** The simulation shows the first; the other two were found by reading.
  1. An ingest node was unready while it took over a partition, and a trainer while it took over a shard. A node that stalled or warmed up late gets its work after `up` has returned, and so does every restarted node.
  2. `up` asked for the node's status, while `/readyz` also waits for the second copies of the shards.
  3. gRPC's health service repeated a sample of `/readyz` that was up to 100 ms old.
- **Fix.** A probe that has succeeded keeps succeeding for up to 10 s after a change of the role's assignments, because calls wait for the takeover or read another copy. The heartbeats and the status still have the exact state.
  `up` waits for every `/readyz`, for at most 15 s after the cluster works. A gRPC health check takes a new sample.
- **Rejected.** Delaying every failure of the probe would keep a cut-off node in a load balancer. `up` cannot wait for every hand-back, because a slow node's probation has no fixed end.
- **Cost.** A node whose takeover cannot finish fails its probe 10 s later.
- **Tests.** `HandoverReadinessTest.probesSucceedWhileAStalledNodeTakesItsWorkBack` failed for both roles before the fix. `ExamplesIT` asks once again. Causes 2 and 3 have no test of their own.
