# One host name with an underscore disabled every Java client (C9)

**Found by** the clients tester, a model. After such a node had joined, `connect` threw, and running clients kept their old topology.

**Cause.** `java.net.URI`, and with it gRPC, accepts no such host. The exception aborted the whole update of the topology.

**Fix.** The client logs a warning and routes around that node. The node is not refused at its start, because other clients can reach it.

**Cost.** Java clients send that node no requests, so the others take its share.

**Test.** `TuvaluClientTest.ignoresANodeWhoseUrlIsUnusable`.
