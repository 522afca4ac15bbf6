# Hedges kept overloaded disks overloaded (K26)

- **Found by** the benchmark at the peak load; the tables tester, a model, reproduced it. After a burst of 3 s, three replicas at 45% of their disks' read rate kept refusing 18% of the requests, with 2.7 page reads per served key.
- **Cause:** A late read of the local disk was always repeated on a peer, and that peer's read on the next. Once all disks had queues, every read was late, and the repeats sustained the queues. The budget of the second hedge counted calls, whatever their keys, and the first had none.
- **Fix:** `DiskHedgeScheduler` gives both kinds of hedge one budget in keys. Timely reads refill it by a tenth of their keys, and a hedge that finishes before its first read is refunded. One slow disk is therefore hedged without limit, and a common overload hardly at all.
- **Cost:** A disk that becomes slow while an overload has exhausted the budget delays its reads by up to 2 s.
- **Still open:** A member of a serving group reads other shards whole, without knowing which keys are dormant. Those hedges keep their budget in calls, which protects reads from memory against a paused peer. Two groups of two recover after the overload, but serve 69% during it: `overloadedServingGroupsServeMostOfWhatTheirDisksAllowAndRecover` is expected to fail.
- **Test:** `DiskOverloadTest`, on simulated disks of 1,500 pages/s at 150% load. Three replicas served 10% of what their disks allow and now serve 96%; a scorer with two holders went from 55% to 88%.
