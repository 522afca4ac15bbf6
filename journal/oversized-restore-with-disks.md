# An oversized restore overfilled the disks

- **Found by** the operator tester, a model, on real processes. After `restore --allow-eviction` of three times the capacity, two of four shards had no standby. Scoring continued.
- **Cause:** The row capacity assumes that three quarters of the memory hold rows. A restore fills a segment's memory with rows of any age, later segments evict most of them, and no dormant row replaces them.
- **Open:** No fix was tried. One must either move dormant rows into free memory, or limit their number separately.
- **Test:** `TieredTableTest.oversizedRestoreKeepsThePlannedRowsInMemory` is expected to fail.
