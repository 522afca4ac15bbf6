# The kernel killed every replica once the model filled the memory

- **Found by** a model tester, at full size. With default settings, three of three replicas of 16 GiB were killed within 7 minutes of the first demotion, and in another run 59 of 60. On one machine, a trainer in a cgroup of 6 GiB was killed at its first demotion.
- **Cause:** The first demotion cleared a cache of seven eighths of the unused `table.max_memory`. The reserve beside that limit did not cover the JVM, the kernel, the slabs' unused parts and the skip records. A trainer's records also kept their memory when the rows grew after them.
- **Fix:** [An account of the process's memory](../memory-account.md). The cache grows with its entries and shrinks when the machine or a cgroup is short; after it, the skip records yield to the rows. `table.max_memory` is derived as before, so an upgrade evicts no row.
- **Cost:** A full trainer keeps fewer skip records than its keys allow if its machine lacks the memory. A resize copies the entries of one stripe under its lock. No format changed.
- **Tests:** `ContainerMemoryIT`, `RowCacheTest`, `SystemMemoryTest` and `SkipRetentionTest`. `RowCacheTest` replaces `SpareMemoryTest`, which required a first size of a quarter of the tables.
