# Two restarted coordinators stopped waiting for the third after 15 s

Found by a model that listed the known bugs, as the coordinators' side of K2, and by reading only.

**Cause.** A write is on two coordinators. If one of them loses the end of its log and the other starts over 15 s late, the first and the lagging third
formed a quorum without the write. The timeout stood in for the evidence that only the absent disk has.

**Fix.** A restarted coordinator votes once every other one has reported, or after `recover --accept-loss`. Its log names those that it waits for.

**Cost.** If a coordinator is down while another one restarts, there is no quorum until the first runs again. An empty directory suffices for it.
Coordinators that keep running still elect a leader without it.

**Tests.** `VotingGuardTest.restartedServerWaitsForAnAbsentPeerWithoutATimeout`. The tests that required the timeout were replaced:
`anyTwoIntactCoordinatorsRestartTheCluster` starts the third coordinator empty, and `tornTransactionLogsAreCut` starts it in both cases.
