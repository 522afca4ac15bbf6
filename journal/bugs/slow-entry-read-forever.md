# An entry that took over 5 s was read again forever

**Found by** a tester, a model, as the remainder of [the slow batch reads](slow-batch-reads.md). The error also advised `tuvalu recover`, although nothing was lost.

**Cause.** BookKeeper's client has one timeout for all reads, and a failover needs it to be short.

**Fix.** After a timeout, a read returns the entries that have arrived. If there is none, `SlowEntryReader` fetches the first one over new connections, from the node that answers a small request first, with a timeout of 15 minutes.
Three such reads run at a time. An error names `tuvalu recover` only if BookKeeper has reported another failure than a timeout.

**Rejected.** Sending all later reads that way would save the first attempt, but a pause of the reading process would then make its reads serial and slow to leave a paused node.

**Cost.** Each such entry first takes the ordinary timeout, and that attempt's responses still occupy the links. A read from three paused nodes fails after about 11 s instead of 10 s.

**Result.** With 700 kbit/s from each storage node, a trainer restarted from two batches of 9,600 events in 99 s, with exact counts. Without the fix it still failed to read one entry after 111 s (one run each).
Its other shard's appends failed meanwhile. At 2 Mbit/s that restart took 24 s, and 27 s without the fix, so its entries were too small to show the bug there.

**Not covered.** The recovery of an open ledger, and appends, still have the timeout of 5 s.

**Tests.** `ExternalServicesIT.entryThatTakesOverFiveSecondsIsRead`, `StorageNodeFailureIT.readFromPausedNodesFailsWithoutTheAdviceToRecover`.
