# A changed setting of another role discarded the skip histories

- **Found by** a tester, a model, who read the code. In a test, a run among other skips had no reaction if an action was added before its last skip.
- **Cause:** Any changed shared setting replaced an owner's step builder, which holds the histories.
- **Fix:** The builder stays if only `actions.*`, `ingest.*` or `serving.*` has changed. The other keys need a restart of the trainers, which discards the histories anyway.
- **Rerun:** On real processes, the rank stayed for 9 of 200 users before the fix, and for none with it.
- **Cost:** One comparison of configurations per shard and change.
- **Test:** `SparseStepBuilderTest.aRunContinuesAcrossAChangeOfOtherRolesSettings`.
