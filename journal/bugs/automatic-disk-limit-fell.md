# A restart lowered the automatic disk limit (T8)

The tables tester, a model, let another program use a part of the trainers' volumes, and restarted them. Their limit fell below their own files, and rows were evicted.

**Cause.** Each start computed the limit from the free space. `tuvalu up` also divided it again when nodes were added.

**Fix.** A node stores its automatic limit in `automatic-disk-limit` of its data directory, and a later start only raises it, unless the volume itself has become too small.
Without that file, the limit is at least one and a half times the existing files, as far as the space allows.

**Cost.** A restart does not give space back to other programs; `table.max_disk` does.

**Test.** `LocalDiskTest.automaticLimitDoesNotFallWhenTheNodeHasLessSpaceAtItsNextStart`.
