# Hedges kept overloaded disks overloaded (K26)

- **Found by** the benchmark at the peak load; the tables tester, a model, reproduced it. After a burst of 3 s, three replicas at 45% of their disks' read rate kept refusing 18% of the requests, with 2.7 page reads per served key.
- **Cause:** A late read of the local disk was always repeated on a peer, and that peer's read on the next. Once all disks had queues, every read was late, and the repeats sustained the queues. The budget of the second hedge counted calls, whatever their keys, and the first had none.
- **Fix:** `DiskHedgeScheduler` gives both kinds of hedge one budget in keys. Timely reads refill it by a tenth of their keys, and a hedge that finishes before its first read is refunded. One slow disk is therefore hedged without limit, and a common overload hardly at all.
- **Cost:** A disk that becomes slow while an overload has exhausted the budget delays its reads by up to 2 s.
- **Test:** `DiskOverloadTest`, on simulated disks of 1,500 pages/s at 150% load. Three replicas served 10% of what their disks allow and now serve 96%; a scorer with two holders went from 55% to 88%.

## Serving groups

- **Cause:** A member of a serving group reads other shards whole, without knowing which keys are dormant. Those hedges have a budget in calls, whose minimum rate repeated half of the reads. Two groups of two served 66 to 72% of their disks' rate in eight seeds.
- **Fix:** A refusal by a second copy empties that budget and suspends it for 1 s. They now serve 86 to 88%.
- **Failed attempts:** Without emptying the budget, its burst renewed the overload, and five seeds did not recover. The same rule for a scorer's hedges lowered its result to 66 to 84%, because they also balance its holders.
- **Scorers:** Their calls timed out after 560 ms in a full queue, which wasted the reads, and 2 of 24 seeds served 79%. With a timeout of 1 s, the lowest is 84%.
- **Cost:** During an overload, a read waits for a paused peer until the placement marks it as slow. A scorer's read from a sole, paused holder fails after 1 s.
- **Test:** `DiskOverloadTest.overloadedServingGroupsServeMostOfWhatTheirDisksAllowAndRecover`.
