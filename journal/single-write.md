# Writing each log entry once

Each of an entry's three storage nodes writes it to its journal, and later to an entry log. That [limits a shared disk](one-machine-limits.md).

An unreleased prototype linked each journal file as an entry log, and indexed its records in place. At 1M events/s its device wrote 273 MB/s instead of 547. At 2M events/s the CPU was the limit, and freshness stayed near 6 s.
I did not port it, and have not repeated those measurements.

| Obstacle | Why it matters |
|---|---|
| [Failed writes](failed-writes.md) | The guards assume that the journal is a second copy until the flush is durable. With one file, a failed fsync leaves cached pages that differ from the only copy, and an index that may refer to them. |
| The same classes | The prototype rewrites the entry logger, the ledger storage and the journal's repair. The first two have since received those guards. |
| [Clean stops](clean-stops.md) | Their tests have never run with linked files. |
| Rollback | The previous release must open every disk until the upgrade is finalized. Its repair truncates a damaged journal file, which would also truncate the linked entry log. Links must therefore wait for cluster version 2. |

A port needs that gate, the tests of failed writes and clean stops, `scripts/test-disk-faults`, and a measurement of reads from a cold disk, on which a ledger's entries would no longer be adjacent.
