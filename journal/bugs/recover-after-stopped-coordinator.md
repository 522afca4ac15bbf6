# `recover` formed no quorum after a coordinator had reported and stopped

**Found by** a tester, a model, on real processes. One coordinator kept its disk, two started empty, and one of those stopped. `recover --accept-loss` failed after 60 s with "The coordinators have formed no quorum".

**Cause.** `VotingGuard` promotes only as many servers as complete a quorum, and kept choosing the stopped one from its last report.

**Fix.** The command tells the coordinators which of them do not respond. Their reports stop counting 30 s after the accepted loss, unless they report again.
Expiry by age was rejected, because a server that keeps receiving election messages need not send any.

**Cost.** Such a repair takes 30 s longer than one whose absent coordinator has never reported. The call `MarkCoordinatorAbsent` is new in protocol 4.

**Test.** `VotingGuardTest.acceptedLossDoesNotWaitForAPeerThatHasReportedAndStopped`.
