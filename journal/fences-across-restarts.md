# Storage nodes forgot fences, and a pause without a quorum stopped a log (K4, H6, S6)

**Found by** the history tester and the storage tester, both models: with two coordinators down, a pause of 1.2 s stopped a node's logs. K4, an
acknowledgement by a node that was fenced and restarted within one recovery, was only reasoned; two trials did not reach it.

**Cause.** BookKeeper can forget a fence in a restart. A writer compensated by reading its ledger's state after any gap of 1 s, which needs a quorum.

**Fix.** A ledger leaves the state OPEN before it is fenced. A starting storage node therefore reads which ledgers are open, and treats every
other existing or deleted one as fenced. A writer checks the metadata only after a gap of a day, within the week for which BookKeeper keeps a
deleted ledger's fence.

**Cost.** A storage node reads every ledger's metadata before it listens. External bookies still forget fences, so the check after 1 s, with both
bugs, remains for them.

**Test.** `ForgottenFenceIT`, whose bare writer used to be acknowledged and must be refused, and
`LogSafetyTest.needsNoMetadataAfterPauseWithinTheFenceMemoryOfTheStore`.
