# Consumers waited for 20 s after an interrupted snapshot (W2)

- **Found by** the second ingest tester, a model.
- **Symptom:** After SIGINT of `snapshot`, no Kafka record was saved until the hold on the sources had timed out.
- **Cause:** Only the normal end of the command released the hold.
- **Fix:** A shutdown hook releases it too. After SIGKILL the timeout still applies.
- **Cost:** One more call before an interrupted command exits.
- **Open:** Consumers wait while a snapshot reads its rows. Without the hold, a restore trains records twice. Avoiding both needs a copy of every shard at one cut, which was not attempted: each shard commits its own steps, so no version of all shards matches one offset, and a trainer keeps no old version of a row for the minutes that a snapshot takes. Offsets per part would instead need a restore that trains a record on only some of its rows. `RestoredSourcesTest.sourcesAdvanceWhileASnapshotReadsItsRows` is expected to fail.
- **Test:** `SourceHoldTest` covers the renewal and the repeated release. No test in CI sends the signal.
