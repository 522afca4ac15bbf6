# `recover` could not restore the quorum beside a running coordinator (E6)

**Found by** the third operator tester, a model. Two coordinators lost their disks, the third kept running as the runbook advises, and the command failed with `Cannot connect to the coordinators`.

**Cause.** A coordinator that had once been part of a quorum reported one for the rest of its life, so the command never offered to accept the loss.

**Fix.** It reports a quorum only while it leads or follows.

**Cost.** `recover --accept-loss` now treats any 10 s without a quorum as a possible loss of metadata, also if no coordinator has restarted.

**Test.** `GuardedQuorumPeerTest.describesItsDiskAgainAfterItHasLostItsQuorum`.
