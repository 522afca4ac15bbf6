# Storage nodes forgot fences, and a pause without a quorum stopped a log (K4, H6, S6)

**Found by** the history tester and the storage tester, both models: with two coordinators down, a pause of 1.2 s stopped a node's logs. K4, an
acknowledgement by a node that was fenced and restarted within one recovery, was only reasoned; two trials did not reach it.

**Cause.** BookKeeper can forget a fence in a restart. A writer compensated by reading its ledger's state after any gap of 1 s, which needs a quorum.

**Fix.** A ledger leaves the state OPEN before it is fenced. A starting storage node therefore reads which ledgers are open, and treats every
other existing or deleted one as fenced. A writer checks the metadata only after a gap of a day, within the week for which BookKeeper keeps a
deleted ledger's fence.

**Cost.** A storage node reads every ledger's metadata before it listens. External bookies still forget fences, so the check after 1 s, and with it H6,
remains for them.

**K4 on external bookies.** A recovery ends at the first entry n that two bookies deny, and each of those reads fences. To acknowledge n, one of
the two must forget its fence, at least 1 s after its denial. If the read of n follows the discovery of n - 1, then n - 1 was sent before that denial, so the
writer sees a gap of 1 s and asks ZooKeeper. Recovery read eight entries at once, which broke that order: with two forgotten fences and a slow third
bookie, n could be denied before n - 1 was sent. It reads one entry at a time from external bookies, which costs a takeover one round trip for each entry in flight.
The window was never reached on real processes, so this rests on the argument, and `BookKeeperConfigurationsTest` only checks the setting.

**Test.** `ForgottenFenceIT`, whose bare writer used to be acknowledged and must be refused, and
`LogSafetyTest.needsNoMetadataAfterPauseWithinTheFenceMemoryOfTheStore`.
