# A coordinator was ready before it had joined the quorum

**Found by** a model, by reading. Without any quorum, the verdict said only `no handler for GetFixedSettings`.

**Cause.** The controller started once it could read the metadata, which the other coordinators serve too. The handler was registered only then.

**Fix.** The controller starts after the node's own ZooKeeper server has joined a quorum. Until then the handler responds that it waits for one.

**Cost.** A coordinator becomes ready only after its election.

A coordinator that [leaves the quorum later](coordinator-outside-the-quorum.md) needed a further fix.

**Test.** `FixedSettingsGuardTest`.
