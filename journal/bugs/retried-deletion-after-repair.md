# After `recover`, a retried deletion erased later events

**Found by** the core tester, a model, on real processes. A deletion's entries were lost, and its retry logged it again. It then erased 12 of the 16 events that were sent after its response.

**Cause.** The retry's ordering markers were duplicates of the first attempt's, which had survived in the other partitions and covered only the lost offset. The fences of announcements and restores had the same fault.

**Fix.** A leader adds its log's [`repair_timestamp`](worker-trains-lost-events.md) to a marker's fingerprint, so no marker is a duplicate of one from before a repair. That replaces the rule for uncertain markers.

**Cost.** The first retry after a repair logs its markers again, even if its operation has survived.

**Test.** `FingerprintEditorTest.orderingMarkerIsAppendedAgainAfterARepair`.
