# Two local clusters that start together could take each other's ports

**Found by** a loaded run of CI, in which a storage node of `DeletionIT` exited with "Address already in use".

**Cause.** The search for a free range bound each of its 200 ports for a moment. A range whose nodes were still starting looked free, so
a probe could hold the port that a node wanted, and two runs of `demo` or `bench` could choose one range. The tests reserved the range's last port,
which the probe reached last; the commands reserved nothing. This is the only explanation found by reading: the collision did not repeat.

**Fix.** `PortRanges` locks a range by its first UDP port before it probes. The commands, the acceptance tests and the history checker share that rule.

**Cost.** One UDP socket on the loopback address for each temporary cluster.

**Test.** `PortRangesTest`, which fails when the lock is not kept.
