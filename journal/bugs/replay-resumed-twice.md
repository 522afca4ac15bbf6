# A `replay` could not be resumed twice after another machine had finished it

**Found by** a tester of the clients, a model. A replay was interrupted, finished on another machine, and resumed and interrupted on the first. Its next run failed with `It is too late`, within the retry horizon.

**Cause.** The second run recorded the other machine's batches as sent at an unknown time. The third looked up only a sample of the unsent batches, and so found none.

**Fix.** A run whose progress has such batches looks up every unacknowledged batch.

**Cost.** Those lookups.

**Test.** `FileReplayerTest.resumesTwiceAfterAnotherMachineHasFinished`.
