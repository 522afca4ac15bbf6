# Ingest nodes kept their heartbeat interval after a change of a TTL or `serving.max_lag`

- **Found by** a tester, a model, who suspected that rows in use could expire. They cannot, because expiry waits for a barrier, and in the simulation a TTL of 20 s still expired within its sixteenth.
  With `serving.max_lag = 1s` on trainers and replicas only, however, an idle cluster reported an age of 640 ms.
- **Cause:** An ingest node derived the interval once from its own configuration, although the documentation requires those keys only on other roles.
- **Fix:** Every role applies the cluster's values of these keys, and a partition's leader reads the interval at each heartbeat.
- **Cost:** None.
- **Test:** `SettingsAgreementTest.idleClusterStaysFreshUnderAMaxLagThatTheIngestNodesLack`.
