# The verdict `table_memory_exhausted` on small, nearly full disks

**Found by** a tester, a model. With `table.max_disk = 24MiB`, a bulk load to 95% of the row capacity degraded the verdict with `Cannot write the dormant rows`, and so did the replay after a restart.

**Cause.** The verdict is true. Each generation is written in turn, and its predecessor stays for 2 s, so the writes wait for space. In one run the reason ended by itself 16 s after the load. The manual described that cause only as a lack of memory.

**Fix.** The manual and the alert name the disk too, and the runbook gives the remedy. The code is unchanged.

**Cost.** None.
