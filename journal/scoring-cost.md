# A scoring request's CPU time in the client and the replica

## Problem

At 1M events/s and 30,000 requests/s of 200 candidates on one machine, the replicas' I/O threads took 160 us per request, against a target of
75. The generator took 75 us, most of it in the Java client. In a replica's profile, nearly half of a request was its call: the wake-up, the
system calls, HTTP/2, gRPC and protobuf. The generator chose one of eight connections at random, so nearly every call woke a thread with cold caches.

## Result

**The replica's target is missed, and the client's of 30 us is met.** Commit `8fd30dea` alternated with an intermediate build on an otherwise idle 32-vCPU machine, with the command of
[the manual](../docs/performance.md) and 12 s after 28 s of warm-up. That build had batches of 26, and neither `packed_ids` nor the model's tiled kernels.

| | Before | Intermediate |
|---|--:|--:|
| The replicas' I/O threads, us per request | 173, 162, 160 | 111, 120, 124 |
| Cores of the replicas, 1.1 to 1.5 of them for applying steps | 6.8, 6.6, 6.5 | 4.7, 5.3, 5.6 |
| Scoring p50, ms | 4.8, 2.7, 2.3 | 4.2, 4.3, 4.4 |
| Scoring p99, ms | 53, 15, 10.3 | 10.4, 8.8, 17.7 |

The final build ran beside `8fd30dea` on a loaded machine, once, with 3M rows, no events and 15,000 requests/s to one replica. A request took that replica's I/O threads 87 us instead of 114, and the generator
31 us instead of 54, with the drawing of its candidates. What remains is mostly the lookup and the model. Two repetitions at a load of 185 were void, because both generators ran
seconds late; the new one, which has one thread where the old had three, ran later.

At 10,000 requests/s, one of three replicas was paused for 1.5 s and later killed, and another was stopped. None of 120,000 requests failed. The machine was too loaded to judge their latency.

## Method

The machine for the figures below was a 32-vCPU AMD EPYC (Zen 3) at a load of 50 to 110, where one build varies by a factor of two. Variants therefore
alternated: as two replicas of one cluster every 60 ms, or under separate class loaders of one JVM every 25 requests. Figures compare only within a row.
Two loads of one build differed by up to 11% in the lookup, so a smaller gain there does not show.

## A stream, or a second protocol: rejected

An echo server received 4,860 bytes per request and returned a fifth of them, once per millisecond. Medians of nine rounds, in us of CPU per call:

| Requests per call | Unary gRPC: server, client | Bidirectional stream | Length-prefixed TCP |
|--:|--:|--:|--:|
| 1 | 111, 197 | 64, 154 | 49, 124 |
| 8 | 159, 267 | 116, 218 | 88, 173 |
| 26 | 233, 377 | 192, 308 | 164, 252 |

The saving is per call: 45 us for a stream and 70 for raw frames, before authentication and admission. That is 2% and 3% of a request in a batch of 20.
For a request that travels alone, it is 15% to 25% of the replica's time. A stream would need its own revocation of tokens, shedding, memory bounds and drain, and
`ScoreBatch` would have to stay for existing programs. Raw frames are below the quarter that would justify a second protocol.

## Kept

| Change | Measured, us | Before | After |
|---|---|--:|--:|
| Batches of 26 instead of 8, over the first idle connection; with the next three rows | Replica, 60,000 requests/s on an idle machine | 138, 138, 134 | 117, 104, 109 |
| Responses written as HTTP/2 frames, without grpc-java's call objects | A single request of 200 candidates, four rounds | 208, 227, 324, 273 | 193, 212, 297, 256 |
| The index hash once per key instead of twice, and the bucket's header kept from the prefetch | Reading 385 rows of 10M | 23.7 | 21.2 |
| Keys added per column | Finding repeats, and hashing | 6.4 | 5.3 |
| A contiguous body instead of a list of frames | Parsing | 4.7 | 3.7 |
| `packed_ids` | A batched request, two rounds | 100, 94 | 91, 91 |
| Scores added through the parser, which allocates their list once | Building 200 scores | 1.6 | 0.7 |
| The generator draws each column in a loop of its own | Drawing 200 candidates | 7.3 | 5.1 |

Other changes were not measured by themselves. The profile gave these shares before them: first touches of the ZGC heap 6%, which fell with the
allocation once a batch's `packed_ids` refer to its body and the row indexes are reused; the reaction to skips 1 to 2%; and boxed arguments of a
precondition 2 to 7%. In an overload, wrapping each refusal in a `CompletionException` was a ninth of the client's I/O threads.

Batches of 26 raised the median latency from 2.3 to 4.3 ms. In a closed loop, a request took 95, 86, 91 and 86 us in batches of 8, 12, 20 and 26, so most of the gain
came from warm threads. The limit is now 20. A batch counts three times in the bounds of a connection's queue, so that these hold about as many requests as before.

At 60,000 requests/s, two of three runs with batches of 26 had a tail of 190 ms or more, one of them with 5,041 errors. The cause was not identified. A suspect was the first use of
protobuf's decoder for chunks, which deoptimizes the parsers just when a backlog begins, so a chunked message is now joined first.

## Overload

One I/O thread received 25,000 to 30,000 requests/s from the Java client. Each pair of builds ran side by side, once:

| Builds | Connections | Requests/s served | p99 of those, ms |
|---|--:|--:|--:|
| Before this work; after it| 8 | 8,500; 16,900 | 3,965; 721 |
| A queue of 500 ms; of 50 ms | 1 | 9,400; 8,500 | 226; 155 |

Commit `f436a9c7` bounded a connection's queue of scoring calls by what it delivers in 50 ms instead of 500. It was reverted: the flow control window adds five batches and the bound has a floor of six, so admitted
requests still missed 50 ms, a tenth of the throughput was lost, and a replica at a fraction of its capacity refused 293 attempts in 5 s on a stalling machine. **Admitted requests exceed 50 ms in an overload.** A bound on the
queueing time of a whole thread is the next thing to try.

## Other interfaces

One closed-loop client, with mostly absent rows and before the model's tiled kernels. Medians of the I/O thread's us per request:

| Request | Batched | Alone, gRPC | HTTP/JSON |
|---|--:|--:|--:|
| 10 candidates | 27 | 182 | 73 |
| 200 candidates | 122 | 521 | 384 |
| 2,000 candidates | | 1,285 | 2,353 |
| 200 with four string IDs | 377 | | 492 |
| 200 with the production schema | 829 | | 1,877 |

The largest gaps were the production schema, half of whose time was the model, and the single gRPC call, which led to the direct responses above. JSON's decoding was 26% of its request and its
floats 7%, so it was left as it is. With string IDs, SHA-256 was 22%, and parsing and checking the strings 20%. With half of the shards on a peer, the scoring replica took twice the time.

## What gained nothing

| Attempt | Measured, us | Without | With |
|---|---|--:|--:|
| Finding repeats in one loop instead of three | That stage | 5.3 | 6.0 |
| Merging the lookup's short loops | Reading the rows | 46.5 | 48.8 |
| Blocks of 512 keys; one 256-bit copy per row; masked addresses; `Unsafe` | The same | 25.6, 28.5 | 25.2; 24.5; 25.4; 23.7 |
| Prefetching only a row's first cache line | The same | 25.6, 28.5 | 30.8 |
| Serializing into an array instead of gRPC's stream | That stage | 1.75 | 1.85 |

A wrong guess: removing the call's overhead would leave about 70 us. Two vCPUs share a core, and with both busy the model and the lookup took over 30 us each. With
every row cached, reading still takes 10 us, and memory adds 11 to 30. One read for a whole batch would remove a third of the keys, but only the cached ones, and
would tie the outcomes of its requests together. It was not built.

## Why the replicas had become slower since 0.2.0

Both builds ran side by side at 150,000 events/s and 5,000 requests/s, once. The replica's samples, with the unchanged model as 100:

| | Lookup | Calls | Applying demotions | Reading and using them | The rest | Sum |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 92 | 136 | 0 | 7 | 200 | 435 |
| Before this work | 112 | 159 | 10 | 14 | 195 | 490 |

The lookup had gained a secret index hash, which it computed twice per key. The calls' increase was in requests that traveled alone. Those were probably hedges, which follow
the longer tail of a busier machine, and which were sent alone whenever a batch to another replica was open. They now have batches of their own.
