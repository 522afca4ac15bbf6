# The CPU time of a scoring request

## Problem

A replica served 4,500 requests of 200 candidates per CPU second, against a target of 15,000. At the peak load the
replicas' CPU is the limit of the whole system. **The target is still missed.**

## Result

`benchmarks/scoring-cost.sh` on an otherwise idle VM with 32 AMD EPYC cores, commit `815ca14` against `bd28f22`, alternated
three times. The later commit has other changes too, among them `5e0c8bc`, which ended the boxing of vectors in
some JVMs.

| Requests per CPU second: median (range) | Before | After |
|---|---|---|
| Zipf keys, 12,000 requests/s | 6,010 (5,690-7,030) | 7,140 (7,080-7,310) |
| Uniform keys, 6,000 requests/s | 4,780 (4,400-5,150) | 5,110 (4,920-6,090) |
| Zipf keys, 20,000 requests/s, which overloads the two I/O threads | 9,270 (7,100-9,460) | 8,920 (6,910-9,450) |

Only the first gain lies outside the earlier range, and the host delayed the earlier commit's vCPUs more (22 to 83 s a run,
against 2 to 31 s). The scoring p99 of that row fell from 15-285 ms to 5-7 ms. The last row includes the cost of refusing
calls, and shows no gain.

The figures below are local: a 32-core AMD EPYC VM at a load of 45 to 160, where the same code varies by a factor of
two within minutes. Variants therefore ran at the same time, either in one JVM with separate class loaders, alternating
every 20 to 50 requests, or as two replicas of one cluster with 20M rows. Each figure is one such run unless it says more.

## What each change gained

| Change | Measured | Before, us | After, us |
|---|---|---|---|
| Looking up a request's distinct keys only: about 400 of 601 | Reading the rows, 24M rows | 84.5 | 69.2 |
| The cost of finding the repeats, in two runs | Building the key batch | 3.2, 3.4 | 4.6, 4.8 |
| One hash per key, and no loads through the row store's objects in the lookup's loops | Reading the rows, 24M rows | 69.2 | 63.9 |
| The same | 401 uniform keys, 50M rows | 66.8 | 61.2 |
| The model's kernels start from a base matrix instead of a copy, and the ReLU is part of the output layer, in two runs | Scoring | 12.5, 18.6 | 11.1, 15.6 |
| No leak detection in Netty | Its stack traces' share of the profile | 1.4% | 0 |

[kernel-speed.md](kernel-speed.md) guessed that removing repeats would cost what it saves. It saves several times its cost,
probably because a cached key also takes room in the reorder buffer from the keys that miss. With `serving.copies` it also
removes a third of the rows that replicas send to each other.

All changes together, as two replicas side by side:

| us per request | Before | After |
|---|---|---|
| gRPC, 1 candidate | 155 | 148 |
| gRPC, 200 candidates | 237 | 218 |
| gRPC, 5,000 candidates | 3,160 | 2,730 |
| HTTP/JSON, one repeated request of 200 candidates, three rounds | 221, 197, 237 | 201, 172, 205 |

## Where the rest goes

A request with one candidate costs two thirds of one with 200, so no faster table or model can reach the target at these
rates. The I/O threads' samples at 3,000 requests/s, when each request woke a thread and took 128 us:

| Kernel | Table | Netty | Model | Serving and shard | grpc-java | Protobuf | Other |
|---|---|---|---|---|---|---|---|
| 28% | 23% | 17% | 11% | 6% | 6% | 4% | 5% |

A response is one `writev`, and a request is scored on the thread that read it. The kernel's share includes delivering the
response over loopback and waking the client. Replacing grpc-java with a handler on Netty's HTTP/2 codec could save 6% at
most, and was not tried.

Reading the rows at 100M rows, from timers around each stage:

| Stage | Index descriptors | Buckets | Probing, with overflow buckets | Page table | Rows | Verifying keys | Copying |
|---|---|---|---|---|---|---|---|
| us | 2.9 | 7.1 | 7.4 | 5.2 | 10.9 | 3.7 | 1.8 |

Huge pages do back the table (`AnonHugePages` was 1.18 GB at 20M rows), and the misses of all shards already overlap.
Correcting reads from the undo log took 1.6% at 100,000 events/s.

## Fewer threads

A thread that has just served a request has the code and the buffers in its caches, and often needs no wake-up. At 4,000
requests/s per replica, in two runs each:

| `frontend.io_threads` | us per request | With 4 threads, beside it |
|---|---|---|
| 2 | 201, 202 | 222, 232 |
| 1 | 162, 144 | 232, 186 |

With one thread the cluster's p99 exceeded a second in the second run. The default stays at one thread per core, because a
lower one would leave cores unused in a burst.

## What gained nothing

| Attempt | Result |
|---|---|
| Lookup blocks of 512 keys instead of 256 | 26.1 against 26.4 us |
| Also a prefetch loop for overflow buckets | 25.4 against 26.4 us, and 61.3 against 61.2 with uniform keys |
| Also separate loops for a row's two cache lines | 61.9 against 61.3 us |
| A simpler deduplication loop, with a branch per ID | 5.4 against 4.6 us |
| Model blocks of 32 candidates instead of 64 | 11.0 against 11.1 us |
| Matrices aligned to cache lines | 5-11% of the model's time, but a heap array is aligned only with `-XX:ObjectAlignmentInBytes=64`, which pads every object |
| Netty without its object recycler | 125 against 128 us |
| Netty's adaptive allocator | 141 against 141 us |
| `-XX:+UseTransparentHugePages`, for the code cache | 228 against 234 us |

A smaller page table, with one entry for the pages of 64 segments, was not built. It would be about as large as the index
descriptors, so it could save the 2.3 us between those two stages, and it would add the partly filled pages of the smaller
segments to the memory per row.
