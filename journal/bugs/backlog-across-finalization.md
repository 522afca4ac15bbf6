# A backlog across the finalization lost the order of its swipes

**Found by** a model tester, before the release. With swipes untrained at `upgrade --finalize`, 36 and 49 of 200 users had a missing or a surplus demotion.

**Cause.** Once a history had one exact time, all swipes of cluster version 1 got the time 0, and counted in their order of arrival.

**Fix.** They keep their estimated times, in a range below all exact ones. A history's gaps are converted with the high bits of the step's owner time.

**Cost.** One pass over each history, at its first exact swipe.

**Test.** `SkipHistoryTest.ordersSwipesOfClusterVersion1ThatArriveAfterAnExactOne`.
