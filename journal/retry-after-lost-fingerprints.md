# After a repair, retries of trained batches were trained twice (K10)

Listed by a model from the documents, and shown by the storage tester, a model: after the loss of every storage disk, 40 of 40 resent batches were trained twice.
The clients tester, a model, found that a Kafka consumer does so by itself when its offset returns to an older value.

**Cause.** The repair took the shards from the trainers' memory, but the fingerprints and source offsets only from disk. A leader also discarded its state as soon as an append failed.

**Fix.** An ingest node keeps its last complete state until it leads again, and the repair stores the newest one as the checkpoint. If trained entries are lost and no node remembers
their source offsets, the repair removes the partition's sources, so a consumer stops and asks for `--skip-to`.

**Cost.** A takeover that cannot continue from the kept state holds two sets of fingerprints until it ends.

**Not fixed.** If the ingest nodes have restarted too, nothing distinguishes the retry of a lost fingerprint from a new batch, and the report says so. Refusing every batch for a
retry horizon would leave the cluster without service for an hour; an operator can get the same by holding back retries.
`UnknownLostEntryTest` shows it, marked as expected to fail.

**Tests.** `RecoveryIT.trainersKeepTheModelWhenEveryStorageDiskIsLost`, which had asserted the loss, and `FingerprintEditorTest`.
