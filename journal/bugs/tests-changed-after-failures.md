# Simulation tests that had been changed after they failed (K63, K64, K65, K69, K73)

A model listed them from the history. I restored the first two, and ran the first 100 seeds with disks: 97 passed.

| Change | With the earlier workload and limit | Result |
|---|---|---|
| K63: a refused final read is repeated | Seed 305 fails. | Restored, and [fixed](burst-of-large-reads.md). |
| K64: seeds with disks have a donor rate of 256 KiB/s | Seeds 70 and 161 miss the limit of 60 s at 16 KiB/s. | No system can meet it: in seed 144, which was traced, the only donor owed three copies of 485 KB, which take 89 s. `SeededRunTest.clusterWithDisksConvergesAtTheLowestDonorRate` runs these three seeds at 16 KiB/s, and adds the time of six copies to the limit. |
| K65: the smallest resend buffer was raised | The seeds still draw a buffer of one byte, under the same bound. | The system was changed, and the test was not. No setting gives stop-and-wait, unless the heap is tiny. |
| K69: the loss test has ten seeds | Seed 20 takes 3.8 s. | [Open](late-detection-of-packet-loss.md) |
| K69: `NoFlapping` has 3 s of load | | `SeededRunTest.noNodeBecomesSlowDuringALongLoadAfterTheFaults` has 35 s. The first 5 s stay exempt, because the observers' windows still hold the faults. |
| K73: `SourceSelectorTest` expects nine changes in 30 s, not six | Fails | Restored. The interval between changes starts at 1 s again, without jitter. The cost is that a follower stays on a second slow source for 1 s instead of up to 200 ms. |
| K73: `ExpiryTest` waits up to 200 ms for a trainer's readiness | Fails with `STALE` | Trainers read under the replicas' freshness rules, so a restarted one needs its proofs first. The test now also reads without waiting, with `allow_stale` only after the trainers' restart. |

The new tests cost CI seven more seeded runs.
