# Several scoring requests per call

## Problem

At the peak, each request cost a replica its own packets and thread wake-up, and the VMs' tunnel spends about 60 us per packet.

## Options

| Option | Result |
|---|---|
| A bidirectional stream | Not built. It would need its own memory accounting and load shedding. |
| One retried and hedged call for a whole batch | Rejected: one invalid request or stale shard would fail its neighbors. |
| **A unary `ScoreBatch` below the retry logic** | Chosen. Each request keeps its own result, hedge and budget. |

A rate alone does not identify a busy client: one thread that waits for each response can exceed 4,000 calls a second on loopback. So
batching also needs 8 pending calls.

## Gain by itself

15 four-core replicas, 50M rows, 500,000 events/s, and 75,000 requests/s from ten three-core generators. Three alternating runs of 15 s on one cluster, with
only the client changed. The warm-up of 22 s was too short for the generators' compilers, which lengthens all tails.

| | Alone | Batched |
|---|--:|--:|
| Replica processes, cores | 17.7, 18.0, 17.6 | 14.7, 14.6, 14.8 |
| Scoring p50, ms | 7.2, 7.3, 6.4 | 5.1, 5.2, 4.8 |
| Scoring p99 of the median generator, ms | 48, 35, 43 | 17, 32, 14 |
| Failed requests, from a generator on an overloaded host | 79,778, 77,932, 79,435 | 0 |

That is 40 us less per request. The target of 90 us is missed at about 140 us. Of the scoring threads' Java samples, the table's lookups and copies are 37%, the model 16%, and Netty,
gRPC and protobuf 22%. A batch has about four requests, and each is looked up by itself; their 400 keys already keep the memory system busy.

[scorer-cpu.md](scorer-cpu.md) lengthens the window, so that a batch has eight requests.
