# A resumed `replay` failed at a gap in another machine's batches

**Found by** a model that read the code. One machine's replay ended with an unsaved batch before a saved one. A second machine continued it, and was interrupted before that batch was acknowledged.
Its next run failed at once with `It is too late to detect their repetition`.

**Cause.** The progress file had one time for all unacknowledged batches, and the [other machine's batches](replay-after-another-machines.md) made it unknown.

**Fix.** The file also records which batches the lookup did not find, and when. A later run sends those within the retry horizon of that time.
A second lookup cannot replace the record, because it would take an expired batch for an unsaved one.

**Cost.** The progress file has version 3, with 24 more bytes.

**Tests.** `FileReplayerTest.resumesAtAnUnsavedBatchBetweenThoseOfAnotherMachine` and `refusesABatchThatMayHaveExpiredSinceTheLookup`.
