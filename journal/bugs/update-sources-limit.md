# `UpdateSources` ignored the limit of sources (X8)

**Found by** the stress tester, a model, who stored 20,003 sources on four partitions.

**Cause.** Only a source's batch counted toward the limit of 4,096 per partition.

**Fix.** The leader also counts an update's new names, less its removals, and refuses the update with `TOO_LARGE`.

**Cost.** An update beyond the limit, which was accepted, fails.

**Test.** `SourceLimitTest`.
