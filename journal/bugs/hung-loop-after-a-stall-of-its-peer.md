# A peer's earlier stall delayed the failover of a hung data loop

- **Found by** a tester, a model, from the code. The simulation confirmed it with two ingest nodes, whose stalls were 1 s apart.
- **Cause:** `LoopStalls` compared a wait with the peers' longest waits of the last 10 s, also with those that had ended before it began.
- **Fix:** It counts only the part of a peer's wait that overlaps with the node's own.
- **Cost:** Nodes whose loops stall for over two failure timeouts one after another lose their work in turn.
- **Test:** `PartialFailureTest.earlierStallOfThePeerDoesNotDelayTheFailoverOfHungDataLoops`.
