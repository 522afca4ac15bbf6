# A partition at a limit refused a snapshot's hold

- **Found by** the second ingest tester, a model, by reading. Unit tests confirmed it.
- **Symptom:** At the limit of fingerprints or of sources, the hold was refused while sources still advanced, so a snapshot under a consumer failed. A hold also took the last free source from a restore.
- **Cause:** A hold is stored as a source by an ordinary update.
- **Fix:** An update of only holds is exempt from the limits of fingerprints, backlog and sources. Holds have their own limit of 64.
- **Cost:** A snapshot adds one fingerprint per partition every 4 s beyond the limit.
- **Tests:** `SourceHoldsTest.holdIsRenewedAndRemovedAtTheFingerprintLimit`, `SourceLimitTest.holdDoesNotCountTowardTheLimit`.
