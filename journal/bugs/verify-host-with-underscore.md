# Commands failed for a node whose host name has an underscore (D5, the remainder of C9)

**Found by** two clients testers, both models. Clients [routed around such a node](client-unusable-node-url.md), but one such trainer ended `consume`, `snapshot` and `verify`.

**Cause.** gRPC's name resolver uses `java.net.URI`, which accepts no such host, so creating a connection threw.

**Fix.** `HostResolver` resolves those names, again after each lost connection. Over TLS the node counts as unreachable, with the reason, because Java verifies no such name.

**Cost.** None for other host names.

**Not covered.** `bench` reads a node's metrics with the JDK's HTTP client, which refuses the name too.

**Test.** `TuvaluClientTest.reachesAHostNameWithAnUnderscoreExceptOverTls`. `ignoresANodeWhoseUrlIsUnusable` has a space in its host name instead.
