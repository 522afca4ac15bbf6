# One reset connection made an audit omit a node

- **Found by** a developer, a model. Only a unit test has shown it.
- **Cause:** `ShardCopies` made one status call per node, which fails at once on a connection from before the node's restart. The audit then reported a running node as unreachable.
- **Fix:** A call that fails within 1 s is repeated once.
- **Cost:** One more call to a node that refuses connections.
- **Test:** `DigestVerifierTest.comparesANodeWhoseOldConnectionIsReset`.
