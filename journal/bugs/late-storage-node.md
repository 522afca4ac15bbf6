# Recovery gave up on a late storage node after 15 s (K2)

**Found by** a model that read the documented limits; the storage tester, a model, reproduced it. After a power loss, one node had lost the end of
its journal, a second had never received those entries, and the third started 40 s late. Half of the batches were lost under a healthy verdict.

**Cause.** After 15 s, two restarted nodes could close a ledger without the third. Time says nothing about what that node has.

**Fix.** The timeout is gone. A restarted node's "no such entry" counts only if all three nodes respond, if the third has started on an empty
disk, or if the node has meanwhile compared the open ledger with both others and fetched what it lacked. That comparison runs directly after each
start, so an earlier restart does not make the loss of one machine need an operator. Otherwise recovery names the node that it waits for.

**Cost.** If a storage node stays away after a restart of the others, clean or not, the logs whose open ledgers it shares wait until it returns,
starts on an empty disk, or `tuvalu recover --accept-loss` runs.

**Test.** `TornFilesIT.recoveryWaitsWithoutATimeoutForTheNodeThatHasTheOnlyIntactCopy`. The former
`tornLastRecordIsDiscardedWithoutTheThirdNode` expected the loss, on the same disks. Its successor loses the third node after the comparison.
