# Batch reads on slow links time out without progress

**Found by** a tester, a model, on real processes. With 2 Mbit/s from each storage node, no shard recovered in 170 s, while 120 MB were sent. At 20 Mbit/s, 16 shards recovered after 100 s. Nothing was lost.

**Cause.** A read asks for up to 4 MiB in one request, which is repeated on the other nodes after 150 ms. Its timeout of 5 s discards everything, and the retry has the same size.

**Failed attempt.** A client reduced its reads to an eighth after each timeout, down to 16 KiB. In the tester's case the backlog was still untrained after 140 s, and the links stayed saturated.
Probably the small reads wait behind the responses that nobody awaits any more, and time out too. A fix would have to limit the bytes in flight per storage node.

**Test.** `ExternalServicesIT.slowBatchReadReturnsItsFirstEntries` passes since a read grows from a small first request. [Single slow entries](slow-entry-read-forever.md) were fixed later.
