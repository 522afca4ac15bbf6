# A removed node of the old release worked after the finalization

- **Found by** a model tester. An ingest node was paused and removed, and resumed after `upgrade --finalize` without a link to the coordinators. It acknowledged 9 batches. In the simulation, such a replica applied new steps.
- **Cause.** Only a controller's response told a node that the cluster's version is too new. Its peers did not know its release.
- **Fix.** A connection's greeting declares the highest cluster version of the client's release. Once a version is active, every node closes the streams and refuses the calls of older releases.
  Heartbeats and the check of the fixed settings stay open, so the node still learns that it must exit.
- **Format.** The version is added to the greeting's traffic class, of which the previous release uses only the remainder by three. So it is sent at cluster version 1 too: a connection from before the finalization must have it.
- **Rejected.** A mark on method names, or a field in the requests, can be sent only after the finalization, so every stream of the cluster would have to be opened again then.
  Refusing nodes that are not in the placement would also refuse a new node whose peer has an older placement.
- **Reruns.** With nodes of the previous release, the tester's scenario had 0 acknowledged batches, and all three old nodes exited. The history checker's upgrade from that release had no violation and no failed call of the Java client.
  At a load of over 100, its scoring p99 outside faults was 53 ms, which misses a limit that is not enforced. Each ran once.
- **Cost.** One comparison per call. The old node still answers from its own copies until they exceed `serving.max_lag`, with their true age.
- **Tests.** `UpgradeTest.removedNodeOfTheOldReleaseReceivesNoStepAfterFinalization` was expected to fail. `StreamTest.requirementEndsTheStreamsAndCallsOfAnOlderReleaseOnly` covers the real transport.

## An unknown error code

A model found by reading that an error code of a newer release became `INTERNAL`, without the peer's message and with a logged stack trace. It is now `UNAVAILABLE`, with the code's name and the message.
`FrameDecoderTest.failureWithTheCodeOfANewerReleaseIsUnavailableAndKeepsItsMessage` failed before the fix.
