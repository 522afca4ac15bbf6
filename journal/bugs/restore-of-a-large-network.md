# A dense network above 32 MiB could not be restored

- **Found by** two testers, both models. With 33 features of dimension 256 and 1,024 hidden units, `snapshot` succeeded, and `restore` failed after its beginning with
  `34615870 bytes exceed the limit of 33554432`. The incomplete restore then blocked snapshots. With 64 such features, each trainer exited at its first step.
- **Cause:** A restore sends the network as one operation, and the client and the server applied the limit of an event batch to it. No check compared a network with the 60 MiB of a log entry.
- **Fix:** One constant now bounds both. A configuration whose network exceeds it is refused with the keys to lower, and `SendOperation` accepts any network within it.
  Sending the network in parts was rejected: a step has the whole network anyway, and the parts would have needed a new stored format.
- **Limits:** An ingest node of the previous release still refuses such a message, so restore such a model after the last one is replaced.
  A trainer needs heap for four copies of the network per worker, and for about twelve more during a restore. At 59 MiB, one trainer with four workers and 2 GiB ran out of heap in three of four restores.
  One run with two trainers timed out on an overloaded machine, whose storage nodes could not deliver the entry in time. Both restores of 33 MiB succeeded.
  Counting the network in the batches in flight changed nothing, because such a schema already has one per worker.
- **Second fix:** A trainer refuses to start unless those copies, with a worker for every partition, fit in half of its heap. That admits the 33 MiB that succeeded, and refuses the 59 MiB that failed. The copies themselves were not reduced. With 58 MiB and four workers, one restore succeeded at 3,260 MiB, just above that minimum.
  A trainer that never had all workers, or never restored, may have run with less heap, and needs more after the upgrade.
- **Cost:** A call with the scope `admin` can have 60 MiB in place of 32.
- **Tests:** `RestoreTest.restoresADenseNetworkThatExceedsOneMessage`, `ConfigurationTest.refusesADenseNetworkThatExceedsALogEntry` and `MemoryLimitTest.refusesATrainerWhoseHeapCannotRestoreTheDenseNetwork`.
