# Evictions reached beyond the oldest 3% (K62)

A review by a model found that the manual promised the oldest 3%, while `EvictionOrder` accepted 15%.

**Cause.** A step took the oldest 32nd of a sample of at least 256 rows, with no margin for the sampling error. In a table whose positions were mostly free, the sample
could be as small as the number of evictions.

**Fix.** Samples in memory and on disk have a margin of 6.5 standard deviations. A mostly free table is sampled by whole segments. `EvictionOrder` checks 3%, with disks too.

`NoEarlyExpiry` had accepted any split of an operation's unwritten rows into omitted and evicted ones. It computes both counts, passes the evicted ones to
`EvictionOrder`, and lets a step omit a trained row only if its other trained rows fill the shard.

**Cost.** A step that evicts samples at least 1,470 rows in memory instead of 256, and 41 per eviction instead of 32 at 1,000 evictions. Small dormant segments are scanned up to twice as often. Not measured.

**Test.** `RowCapacityTest.evictsAmongTheOldestThreePercent` of the table module.
