# Long polls, heartbeats and one follower

## Problem

Events, steps, relays and catch-up all move ordered entries between nodes that can die, pause or fall behind. The starting
design had subscriptions with per-subscriber queues, ZooKeeper sessions for membership, an elected controller, and
takeovers that each candidate starts when its stream goes silent.

## Decisions

**Every stream is a long poll.** A subscription needs a queue per follower, a rule for dropping it, and a resubscription
protocol. A poll from an offset needs none of them, and repairing a relay tree is the next request to another node. It
costs one small request per step, and a follower cannot receive the next step until its request has arrived. With steps
10 to 20 ms apart and a round trip of 2 to 3 ms that rarely matters. A push variant was not built, so the cost is
unmeasured. Under a backlog a poll returns up to 1 MiB, which batches by itself.

**Failure detection belongs to the controllers.** With self-appointed candidates, a one-way partition lets two nodes take
a log from each other. One decision maker and an epoch in the log's metadata avoid that; see `placement.md`. It also keeps
1,000 replicas away from ZooKeeper.

**Replicas never read storage.** The owner reads the log for them, two at a time per shard, which is the shared quota
without a second mechanism. The price is `LogSealer`: with no trainer alive, a coordinator must answer for the logs.

**Entries may be 60 MiB.** A legal batch of 50,000 events can put 200,000 new rows on one shard, which no 4 MB step
holds. Splitting a batch over steps would need watermarks inside an entry. Raising the bookies' frame size is one setting.

That setting was not enough. On a loaded machine the recovery of a ledger that ends in such an entry exceeded the 5 s
read timeout in one of two runs, because fencing returns the last entry from all three bookies. A flight recording put
the time in zeroing direct memory, not in the bookies: Netty grows a receive buffer in steps of 4 MiB, which allocates
about 500 MiB per response. `DoublingAllocator` allocates 128 MiB. Appending, recovering and reading one entry of 60 MiB
(`StoreContractIT`, alternating runs, load 73 to 105 on 32 cores) took 8.1, 4.8 and 11.2 s before, and 3.1, 5.0 and
10.2 s after; the load dominates the spread.

**A worker restarts rather than repairs.** When a shard's watermark falls inside one of its ranges, the worker could
recompute that shard's part. Discarding everything and starting from the watermarks is the path that it needs anyway.

**The row's TTL is extended by one second.** A row is stamped with the shard clock's last value, which can be one advance
old, and would otherwise expire up to that much early.

## Outcome

The first start of the 13 processes reached ready, and the first replay with a killed trainer had exact counts. The bugs
that the simulation then found are in `simulation.md`; those that only 60 machines showed are in `fan-out.md`.
