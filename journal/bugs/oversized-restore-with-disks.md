# An oversized restore overfilled the disks

- **Found by** the operator tester, a model, on real processes. After `restore --allow-eviction` of three times the capacity, two of four shards had no standby. Scoring continued.
- **Cause:** The row capacity assumes that three quarters of the memory hold rows. A restore fills a segment's memory with rows of any age, later segments evict most of them, and no dormant row replaces them.
- **First failed attempt:** A fix passed the test below, but shards still lost their standbys on real processes. Its code is lost.
- **Second failed attempt:** An operation demoted the resident rows that were idler than its own, and lowered its row capacity by the memory of the segments that it had yet to fill. That passed the test too. On real processes, with 10 MiB of memory, 12 MiB of disk and a snapshot of 3.4 times the capacity, a third of the rows stayed in memory. The files still filled every disk, and two standbys were loading again after 30,000 further events, so I left it out.
- **Open:** The test covers only one cause. I suspect that evicted rows, which stay in a file until it is rewritten, take the rest of the space.
- **Test:** `TieredTableTest.oversizedRestoreKeepsThePlannedRowsInMemory` is expected to fail.
