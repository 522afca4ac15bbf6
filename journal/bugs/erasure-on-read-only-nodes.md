# A read-only storage node kept deleted IDs (O8)

**Found by** the operator tester, a model. A drained node that kept running had a deleted ID in its journal and entry log long after the others.

**Cause.** Both files were replaced only at their next write, and such a node gets none.

**Fix.** `FileRollover` closes the entry log itself, and drives the journal's thread with sync requests, which write nothing.

**Cost.** Three syncs of the journal and one new entry log per `checkpoint.interval`.

**Test.** `ErasureIT`, which writes nothing after the deletion.
