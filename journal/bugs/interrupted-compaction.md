# BookKeeper recovered a compaction under a decimal name

**Found by** a model that read BookKeeper 4.18.2 and ran its entry logger with an injected error. After an interrupted compaction into `1a.log`, recovery
links the output as `26.log`. Garbage collection does not see that future ID, and a later compaction into 0x26 keeps the link in place of its own output.

| Option | Assessment |
|---|---|
| Disable transactional compaction | Surviving entries would be mixed with new ones, and rewritten whenever those are deleted. |
| Repeat BookKeeper's recovery with the right name | It points the index to an output that an earlier release may have left for weeks. |
| **Make the output an ordinary file, and keep the source** | Chosen. Both have valid entries wherever the index points, and the cost is one repeated compaction. |

Links of earlier releases need no deletion, contrary to the first guess. A start continues above the highest ID in the directory, so such a link is
collected like any file. Entries that it has already displaced fail their checksum in the scrub after the start, and are fetched again.

**Test.** `VerifyingEntryLoggerTest`, on BookKeeper's files. No process was killed during a compaction.
