# A slow ingest node multiplied its own load during a zone's outage

**Found by** a model, at full size. An ingest node on a host that withheld CPU had appends time out on healthy storage nodes, and could create no ledger. Its input rose from 20 to 120 MB/s,
and batches waited for 29 s. A local cluster without one zone shows the same when one ingest node's link is limited to 60% of its output.

| Cause | Fix | Test |
|---|---|---|
| A probe of a storage node queues behind the writer's appends. After 1 s the writer closed that connection, changed the ensemble and sent the entries again. | A node that acknowledges appends is not stalled. | `BookieLatenciesTest.bookieThatAcknowledgesTheAppendsBeforeAProbeIsNotStalled` |
| Eight full entries per partition, in three copies, were 5 s of that link. Appends and the probes of a new ledger timed out behind them. | A partition has as many in flight as commit in 1 s, and at least two. | `AppendWindowTest` |
| Each other node could repeat 1,000 forwarded batches per partition, and 100 more per second, of any size. | The budget is in bytes: 4 MiB, 400 KiB/s, and one failed retry per success. | `LeaderRouterTest` |

**Cost.** With fsyncs above 1 s, a partition commits two entries per fsync instead of eight. [The measurements](../zone-loss.md#a-slow-ingest-node) cover the three changes together.
