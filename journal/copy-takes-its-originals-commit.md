# A copied cluster's `consume` takes its original's commit for a lost offset

**Found by** the clients tester, a model. After the copy was made, the original consumed a new partition. The copy's consumer, in the same group, exited with `that offset was removed or lost`.

**Cause.** A commit's marker has the cluster's ID, which a copy shares.

**Open.** The error now names this case and its remedy. Only the incarnation distinguishes a copy, and it also changes with a restart of the coordinators and with a repair.
With it in the marker, a removed or lost offset would go undetected, and the partition would be trained twice.

**Test.** `ConsumedTopicTest.copyDoesNotTakeTheCommitOfItsOriginalForItsOwn` is expected to fail.
