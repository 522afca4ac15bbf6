# Connections to storage nodes outlasted a cut link

**Found by** a tester, a model. After 56 s of dropped packets, writes resumed 51 s after the link's repair. The same fault kept a returned zone `ledgers_under_replicated`:
its nodes received none of a writer's entries, so each new ledger was incomplete and was rolled over after 2 s.

**Cause.** BookKeeper's client kept a connection with unacknowledged data, on which the kernel's retransmission interval grows to 120 s.

**Fix.** `TCP_USER_TIMEOUT` closes it after 5 s, when its requests have timed out anyway.

**Test.** `BookKeeperConfigurationsTest.connectionWithUnacknowledgedDataClosesWhenItsAppendsTimeOut` checks only the setting, because dropping packets needs root.
