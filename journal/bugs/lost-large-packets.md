# A link that lost only large packets caused no failover

- **Found by** the core tester, a model. It dropped packets above 1,400 bytes between a trainer and the replicas, or between an ingest node and the trainers, as a wrong MTU does. Nothing became visible for the whole 20 s, and no node was slow.
- **Cause:** A failed stream starts probes of its link, and those were small enough to pass.
- **Fix:** After a failure of data, the probes of that link and their responses have 9 KiB, until one succeeds. The protocol is unchanged, because every version echoes a probe.
- **Cost:** 18 KiB per failing link and 5 s. Without that interval, the probes kept a replica on a slow link from loading, which `CatchUpTest` showed. A fault that begins within it is detected after it.
- **Test:** `PartialFailureTest.nodeWhoseLargePacketsAreLostLosesItsWork`.
- **Rerun:** The gaps on real processes were 2.2 s and 3.0 s, at a load average of 200.

## Among the trainers

- **Found by** another tester, a model. With that fault among the trainers, a slow trainer kept a shard for the whole 10 s. The simulation took 22.2 s.
- **Cause:** The detector marked the owner after 2.1 s. Its standby still got the small responses with the shard's head, but no step, so it reported a lag, and a slow owner yields only to a current standby.
  The shard moved after `controller.replica_grace`.
- **Fix:** An owner whose links to ingest nodes or trainers are broken also yields to a healthy standby that lags, which replays the log. The detector's limits are unchanged, so no further node is suspected.
- **Cost:** If that standby lagged for another reason, the takeover has a longer replay.
- **Test:** `PartialFailureTest.trainerWhoseLargePacketsToTrainersAreLostLosesItsWork` failed before the fix. It was not run again on real processes.
