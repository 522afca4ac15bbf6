# `check-stop` permitted the wipe of a last copy, and missed recent faults

**Found by** testers, which are models. Three of four storage nodes crashed with intact disks. `check-stop` permitted each, and wiping them lost 40 of 40 batches.
It also permitted a stop during the first 7 s of another storage node's fault, and the first 12 s of a coordinator's.

**Cause.** A named node that was already down skipped every check. All evidence came from the placement, which records a fault only after its timeouts.

**Fix.** The checks of copies and of the majority apply to a stopped node too. Unless only replicas are named, each request first waits for every coordinator and storage node
to advance its disk counter twice, asks each coordinator whether it is in the quorum, and then samples all members. A node that proves nothing counts as down.

**Cost.** A call takes about a second longer, or 2.5 s while a node is down. A replica that serves it connects to ZooKeeper for that time.
A stopped storage node is refused until its copies are rebuilt, even if it is only to be started. That needs no permission.

**Tests.** `StopCheckTest`, `DiskProbeIT`, `HealthTest.checkStopSeesAStorageNodeThatHasJustFailed`.
