# A broken link without an observer stopped training or scoring (H3, H4)

Found by the history tester, a model. With six trainers, one broken link between a worker and an owner stalled training until it was repaired. A trainer that no replica could
reach kept its shards, and all scoring failed with `STALE`. No node was slow in either case.

**Cause.** A node has at most four observers, and none of a trainer's is a replica. The streams on the other links retried without telling the detector.

**Fix.** A failed stream or forwarded batch makes its sender probe that peer until a probe succeeds. These links join the existing rule for broken links among ingest nodes and
trainers. A trainer is also unresponsive when most replicas cannot reach it. The links stay out of the averages and of the observers' majorities, because only failures select them.
Probing every link was rejected: it grows with the square of the cluster.

**Cost.** The stream's timeout of 1.25 s precedes the probe, so these failovers are slower than those of observed links.

**Test.** `PartialFailureTest`. A [later fix](owner-cut-off-from-holders.md) covers a minority of the replicas.
