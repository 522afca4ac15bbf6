# `verify` cannot reach a host whose name has an underscore (the remainder of C9, open)

**Found by** the clients tester, a model. Clients [route around such a node](client-unusable-node-url.md), but `verify` must call it.

**Cause.** gRPC's name resolver and its check of the authority both use `java.net.URI`, which accepts no such host.

**Not fixed.** Resolving the name once would miss a changed address, so it takes a name resolver of our own. That was not attempted.

**Test.** `TuvaluClientTest.createsAClientForAHostNameWithAnUnderscore`, expected to fail.
