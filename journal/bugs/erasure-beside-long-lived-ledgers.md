# A deleted ID stayed in entry logs that were mostly live (O3)

**Found by** the operator tester, a model. With dormant rows, a deleted ID was still in every storage node's files after 44 minutes.

**Cause.** Checkpoint attachments live as long as their segments do not change, and BookKeeper never compacts an entry log that is half live.

**Fix.** An entry log that is older than twice `checkpoint.interval` is compacted as soon as it has any entry of a deleted ledger
(`ExpiringLogMetadata`). Compaction writes to a file of its own. In the open entry log, survivors would lie among heartbeats again, and
be rewritten in every period.

**Cost.** Long-lived entries are rewritten once, and again whenever a ledger of their file is deleted, at up to 32 MiB/s per node.

**Test.** `ErasureIT`.
