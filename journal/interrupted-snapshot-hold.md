# Consumers waited for 20 s after an interrupted snapshot (W2)

- **Found by** the second ingest tester, a model.
- **Symptom:** After SIGINT of `snapshot`, no Kafka record was saved until the hold on the sources had timed out.
- **Cause:** Only the normal end of the command released the hold.
- **Fix:** A shutdown hook releases it too. After SIGKILL the timeout still applies, and consumers still wait while a snapshot runs.
- **Test:** `SourceHoldTest` covers the renewal and the repeated release. No test in CI sends the signal.
