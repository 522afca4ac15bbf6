# A copied cluster's `consume` takes its original's commit for a lost offset

**Found by** the clients tester, a model. After the copy was made, the original consumed a new partition. The copy's consumer, in the same group, exited with `that offset was removed or lost`.

**Cause.** A commit's marker has the cluster's ID, which a copy shares.

**Fix.** Each partition stores whether it has ever removed a source. If none has, and none was repaired, `ListSources` reports `exhaustive`, and the consumer takes such a commit for another cluster's.

**Cost.** One field in the fingerprint checkpoint and in the API.

**Open.** The command still exits after any removal or repair, and in a cluster with a checkpoint of an earlier release. Its error names the remedy. Only the incarnation distinguishes a copy,
and it also changes with a restart of the coordinators and with a repair. With it in the marker, a removed or lost offset would go undetected, and the partition would be trained twice.

Two further designs were rejected by reasoning. The time of the latest removal would prove that a later commit is another cluster's, but a wrong clock would then turn this failure into a silent second training.
A count of known partitions in another source's state would have to be written before each new source, in a race with that source's owner, and a new group has no other source.

**Tests.** `PollLoopTest.copyThatHasRemovedNoSourceIgnoresTheCommitOfItsOriginal`, `SourceOffsetsTest.listIsExhaustiveUntilASourceIsRemoved` and `FingerprintEditorTest.sourceListIsNotExhaustiveAfterARepair`.
`ConsumedTopicTest.copyDoesNotTakeTheCommitOfItsOriginalForItsOwn` is expected to fail.
