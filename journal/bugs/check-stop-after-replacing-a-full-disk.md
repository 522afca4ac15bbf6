# `check-stop` permitted a stop after the quick replacement of a read-only node

**Found by** a tester, a model, who read the [fix for writable nodes](check-stop-after-a-quick-replacement.md). It was not reproduced on real processes.

**Cause.** That fix counted only the writable bookies that are no members, because a drained bookie is read-only and no member. A node with a full disk is read-only too.

**Fix.** A registered bookie that an empty disk has replaced counts, whether or not it is writable, for the same 15 s.

**Rejected.** Counting it for as long as it is registered, as readiness does. A predecessor that still runs would keep the verdict degraded although its copies are available.

**Cost.** The verdict is degraded for 15 s if the read-only predecessor still runs.

**Not covered.** A read-only bookie that an older disk has displaced, rather than an empty one, has the same metadata as a drained one.

**Test.** `LedgerCopiesTest.readOnlyBookieIsDisplacedAfterItsReplacementButNotAfterItsDrain`.
