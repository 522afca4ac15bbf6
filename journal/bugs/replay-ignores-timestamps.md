# `replay` discarded a file that differed only in its timestamps (U3)

**Found by** the user tester, a model. A second small file with the same IDs and actions at a later time was reported as duplicates, and not trained.

**Cause.** The hash from which batch IDs derive omitted the timestamps.

**Fix.** It includes them, in microseconds, so that the unit of a file does not matter.

**Cost.** Inputs with timestamps have new batch IDs, so a replay [across the upgrade](replay-across-the-upgrade.md) needs an option. The test of the first release's IDs keeps its values, for
the same events without timestamps.

**Test.** `FileReplayerTest.countsAFileThatDiffersOnlyInItsTimestamps`.
