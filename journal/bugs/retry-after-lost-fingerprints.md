# After a repair, retries of trained batches were trained twice (K10)

Listed by a model from the documents, and shown by the storage tester, a model: after the loss of every storage disk, 40 of 40 resent batches were trained twice.
The clients tester, a model, found that a Kafka consumer does so by itself when its offset returns to an older value.

**Cause.** The repair took the shards from the trainers' memory, but the fingerprints and source offsets only from disk. A leader also discarded its state as soon as an append failed.

**Fix.** An ingest node keeps its last complete state until it leads again, and the repair stores the newest one as the checkpoint. If trained entries are lost and no node remembers
their source offsets, the repair removes the partition's sources, so a consumer stops and asks for `--skip-to`.

**Cost.** A takeover that cannot continue from the kept state holds two sets of fingerprints until it ends.

**Second fix.** That left the case in which the ingest nodes have restarted too. Nothing then distinguishes a retry from a new batch, so the first attempt only reported it.
The repair now records the loss in the checkpoint, and `RepairGuard` refuses every unlisted batch, deletion and import for a retry horizon. It does so only if some shard may have
trained the entries. A removed source had the same fault, because its first batch started at offset 0 again; a marker source makes the leader and `consume` refuse that.

**Its cost.** Such a partition takes no ordinary events for an hour, unless the operator removes `#fingerprints-lost` and so takes responsibility for the retries. After a loss of offsets,
a new Kafka group needs `--skip-to` too.

**Tests.** `RecoveryIT.trainersKeepTheModelWhenEveryStorageDiskIsLost` covers the refusal, and `DormantRecoveryIT` the ingest nodes' memory. `UnknownLostEntryTest`, whose
imitation of a repair now also stores the checkpoint, and `FingerprintEditorTest`.
