# A partition stays at two appends in flight when an fsync takes over 670 ms (open)

**Found by** a model, by reading.

**Cause.** `AppendWindow` permits as many appends as commit in 1 s. From two, a third needs a latency below two thirds of that.

**Option, not built.** Permit twice the latency of a lone append. On a link that several partitions share, that latency includes the others' queue, so every window would grow again, which
was [the earlier outage](slow-ingest-node-in-two-zones.md). A fix needs the storage nodes' own fsync times.

**Test.** `AppendWindowTest.fullEntriesOverlapASyncOf700MillisecondsAfterASingleAppend` is expected to fail.
