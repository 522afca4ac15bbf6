# A stalled `recover` that resumed replaced a live event log

**Found by** the core tester, a model, on real processes. One run was blocked on its output while a second repaired the cluster. It then resumed, and removed over 200 acknowledged entries.

**Cause.** The logs' lock has no owner, and each write of a repair expected only the version that it had just read.

**Fix.** A repair first stores its ID in `/repair-id`, and reads that before each write of the metadata. A superseded run fails at its next write.
One write can be delayed after that check. It cannot change a log that the later run has locked, or a checkpoint that it has replaced.

**Cost.** One linearizable read per write of a repair. The command of an earlier release is not fenced.

**Test.** `FencedMetadataStoreTest`.
