# Training stopped on a disk with few files

- **Found by** a model, in a simulation with 2 shards, 2 segments and `table.max_disk = 1MiB`. At 97% of the row capacity, a trainer reported `The files have 843776 bytes and need 217088 more`, and no batch was trained for a minute. With 64 MiB, training continues.
- **Cause:** A file is written before its predecessor is deleted. The capacity leaves a tenth of the disk free, which is less than one of up to eight files.
- **Fix:** `CapacityCalculator.computeRewritableDiskBytes` leaves space for 1.1 times a mean file, where that exceeds the tenth.
- **Cost:** A node with up to nine files has a lower capacity on disk: by 13% with four, and by 47% with one. Default clusters keep theirs.
- **Test:** `DiskPlacementTest.diskWithFourFilesHasSpaceToRewriteOneAtTheRowCapacity`.
- **Open:** A tester of the fix, a model, still saw `Cannot write the dormant rows` with four files, although every batch was trained. Concurrent rewrites or retained files may need more than the reserve. `diskWithFourFilesHasNoFailedWriteAtTheRowCapacity` is expected to fail.
