# A link that lost only large packets caused no failover

- **Found by** the core tester, a model. It dropped packets above 1,400 bytes between a trainer and the replicas, or between an ingest node and the trainers, as a wrong MTU does. Nothing became visible for the whole 20 s, and no node was slow.
- **Cause:** A failed stream starts probes of its link, and those were small enough to pass.
- **Fix:** After a failure of data, the probes of that link and their responses have 9 KiB, until one succeeds. The protocol is unchanged, because every version echoes a probe.
- **Cost:** 18 KiB per failing link and 5 s. Without that interval, the probes kept a replica on a slow link from loading, which `CatchUpTest` showed. A fault that begins within it is detected after it.
- **Test:** `PartialFailureTest.nodeWhoseLargePacketsAreLostLosesItsWork`.
- **Rerun:** The gaps on real processes were 2.2 s and 3.0 s, at a load average of 200.
- **Open:** With that fault among the trainers, another tester, a model, measured 3.2 s. Under its full load, a slow trainer kept a shard for the whole 10 s, perhaps because no standby was current any more. `trainerWhoseLargePacketsToTrainersAreLostLosesItsWork` is expected to fail.
