# Large batches of skips stalled a shard's owner

- **Found by** a developer, a model. After four batches of 50,000 skips by users of one shard, with 64 or 500 categories, steps took over 2.5 s, and the owner lost its work for a stalled loop.
- **Cause:** Only its rows limited a step, and the solver took up to 3 ms per user.
- **Fix:** A step takes no further push once its events times the cached categories reach 2^21. One push alone could take seconds, so the solver also has a budget per step, after which runs get only their [penalties](skips-among-trained-clips.md).
- **Rerun:** No loop stalled. One owner was marked for its probes alone, at a load average above 130 on 32 cores.
- **Cost:** A backlog takes more steps.
- **Test:** `SparseStepBuilderTest.aStepIsFullAfter4096EventsAmong512Categories`.
- **Not covered:** Below 16 dimensions, a user with more runs than penalties still needs the solver, so only the first limit applies. `SkipRunsTest.aStepSolvesAtMost256RunsAmong512CategoriesAtDimension4` is expected to fail.
