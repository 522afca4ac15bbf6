# Another cluster's observed token passed every fence (L2)

**Found by** the clients tester, a model. A running consumer whose URL was switched to a restored successor cluster ignored every deletion there.

**Cause.** Its token's offsets exceeded the new logs' ends, so each fence counted as observed, and the consumer never read the new record of deletions.

**Fix.** The leader fences a batch whose observed offset is beyond its log's end.

**Cost.** Such a batch is refused once, until its sender has read the record of deletions.

**Test.** `ObservedTokenTest`.
