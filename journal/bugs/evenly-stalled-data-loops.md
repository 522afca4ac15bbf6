# Trainers whose data loops all waited lost their work in turn

A core tester, a model, suspected it of saturated loops. With the data threads of all three trainers suspended ten times for 2.5 s, the controller marked a trainer as slow 32 times.
A run with idle-priority data threads under load did not show it.

**Cause.** The limit for a [hung data loop](hung-data-loop.md) was absolute, unlike the detector's other limits.

**Fix.** `LoopStalls` also requires 4 times the longest wait that half of the node's peers have had in the last 10 s. The same run then marked no trainer for its loops,
and one for `STORAGE_STALL`, whose rule is unchanged.

**Cost.** A hung loop is detected later while its peers have long waits, and not at all while most of them hang too.

**Test.** `PartialFailureTest.trainersWhoseDataLoopsAreAllBusyKeepTheirWork`.
