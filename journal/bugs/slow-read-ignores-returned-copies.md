# A slow read waited 15 minutes for one node although others had returned

**Found by** a tester, a model, who read the [fix for slow entries](slow-entry-read-forever.md) before its release. It was not reproduced on real processes.

**Cause.** `SlowEntryReader` probed each bookie once. If only one responded, and then stopped during the read, no other was asked until the timeout.

**Fix.** After each minute without a result, it probes the bookies that have no pending request, and reads from one that responds.

**Cost.** While a read is pending, each wait for a probe can delay the use of its result by 5 s. A returned bookie is still asked up to a minute late.

**Test.** `SlowEntryReaderTest.readsFromABookieThatReturnsWhileAnotherDoesNotRespond`, with a fake client.
