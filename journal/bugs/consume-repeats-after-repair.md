# After a repair, a consumer trained records a second time (L3)

Found by the clients tester, a model. The storage disks returned to a backup that was 4 s old, while the trainers kept running. After `recover --accept-loss`, 800 of 3,200 records were trained twice, without an error.

**Cause.** The repair kept the trainers' shards, but took the source offsets from the old disks. A consumer takes a lower offset for a deliberate rewind.

**Fix.** As for [fingerprints](retry-after-lost-fingerprints.md), the repair stores the newest state that an ingest node has kept. If no node remembers the offsets of lost, trained entries, it removes the partition's sources.

**Cost.** In that last case the consumers stop until an operator gives them a position.

**Tests.** `RecoveryIT.trainersKeepTheModelWhenEveryStorageDiskIsLost` and `FingerprintEditorTest.removalCoversTheSourcesOfTheHeaderAndOfLaterBatches`.
