# A storage node kept deleted IDs after its clock had stepped back

- **Found by** a tester, which is a model. One node's wall clock went back by a day. Its files still had a deleted ID after 80 s, which the other nodes had erased after 9 s.
- **Cause:** BookKeeper starts a compaction when the wall clock is an interval past the previous one, so none was due for the length of the step.
- **Fix:** Each run of the garbage collector, which a monotonic timer starts, first clears the times of compactions that lie in the future. A step therefore delays a compaction by less than one interval.
- **Cost:** Three reflective reads per run, and one early compaction per step.
- **Test:** `GuardedLedgerStorageTest.compactionRemovesTheFileOfADeletedLedgerAfterABackwardClockStep`.
