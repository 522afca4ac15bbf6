# A clean restart lost the quorum after a step or skew of the clocks

**Found by** a tester, a model. With one coordinator down, another stopped cleanly, named the absent one as its only witness, and could not vote after its start.

**Cause.** A peer's activity was the wall-clock time of its last write. After a backward step, or the loss of a leader whose clock led, the absent peer seemed the latest.

**Fix.** Transaction IDs order the peers, and the times give only their distance, in either direction. A step back by about the length of the absence makes the peer seem active, and storage nodes are then the witnesses.

**Test.** `GuardedQuorumPeerTest.runningPeerIsTheWitnessOfAStopAfterABackwardClockStep`. The fix has no cost.
