# IDs that share one segment exceeded its capacity (the remainder of X1)

**Found by** the stress tester, a model, by reading. A unit test showed it.

**Cause.** A segment holds 2^31 divided by `table.segments` rows, and at most 2^24. The encoders limited only the shard's rows, so `Segment.appendRow` threw while a committed step was applied.
Long before that, a crowded segment multiplies a replica's memory, because 32 segments share their pages.

**Fix.** `SegmentSpace` gives training at most twice a segment's part of the capacity, plus 1,024 rows. Further new rows go to the disks, up to twice the planned size of a file, and are otherwise
omitted and counted as evicted. An operation has only the absolute limits, because a restore fills one segment after another.

**Cost.** Chosen IDs keep other new IDs out of their segment until they expire or are evicted. That is [open](../listener-review.md#chosen-ids).

**Tests.** `FullSegmentTest`.
