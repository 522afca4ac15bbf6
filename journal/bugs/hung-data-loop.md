# A node with a hung data loop kept its work (K27)

Listed by a model from the detector's journal, and shown by the stress tester, a model, who suspended one thread. Nothing was trained for 70 s, and the node stayed ready.

**Cause.** Other threads answer the probes, so that queued work does not delay them.

**Fix.** With each heartbeat, an ingest node or trainer queues a task on every data loop, and reports for how many heartbeats one has waited. After two failure timeouts the
detector treats the node as unresponsive. Counting heartbeats keeps a pause of the whole process from looking like a hung loop.

**Cost.** A loop that spends two failure timeouts on one task or on its queue loses its work too, [unless its peers wait as well](evenly-stalled-data-loops.md). The node is not restarted.

**Test.** `PartialFailureTest.nodeWithHungDataLoopsLosesItsWork`.
