# A partition with a backlog stopped training without a quorum

**Found by** a model, as `LogTest.writerReadsItsOwnEntriesWhileTheMetadataStoreIsUnavailable`.

**Cause.** An ingest leader reads its own log for a worker that has left the window of recent entries. That needed ZooKeeper twice: for the log's list of ledgers,
and to open the ledger, whose handle expired after 30 s. The simulated store hid the second need.

**Fix.** The reader takes the list from the writer of the same process, which knows the ledger of each entry that it has acknowledged. While ZooKeeper is unreachable,
the store reads through the last handle with which it created, recovered or read the ledger.

**Cost.** Up to 2,048 closed handles per process. A read waits up to 500 ms for ZooKeeper until the client has noticed the outage.

**Not covered.** A ledger that an earlier leader closed, and that this process has not read yet, still needs ZooKeeper. That takes a failover with a backlog, and then the loss of the quorum before the backlog is trained.
`ExternalServicesIT.readsAnEarlierWritersClosedLedgerWithoutZooKeeper` is expected to fail.

**Tests.** That test, `LogSafetyTest.writerReadsBothLedgersOfARolloverThatLacksTheMetadataStore`, and on real servers `ExternalServicesIT.readsCreatedAndRecoveredLedgersWithoutZooKeeper`.
