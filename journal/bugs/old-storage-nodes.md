# Storage nodes of an older release were accepted (K58)

**Found by** a model that read the changelog; the operator tester, a model, reproduced it with four storage nodes of 0.1.0 under a healthy verdict.

**Cause.** The protocol version is part of the nodes' own transport, which bookies do not use.

**Fix.** The name of the authentication plugin is the version, so a bookie and a client of different releases close their connection. A bookie also
registers that name, from which the verdict names the nodes to restart. External bookies do not authenticate, and are unaffected.

**Cost.** Storage nodes must be upgraded together with the other nodes.

**Test.** `BookieRegistrationTest` covers the detection. The refusal needs a build of the old release, and has no test in the repository.
