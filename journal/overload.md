# Overload and the memory of the public port

## Problem

Release 0.1.0 charged a request only its wire size, and only once gRPC had delivered the whole message. Row reads, unfinished
uploads and callers without a token therefore held memory outside every budget. It also refused a gRPC call on its headers
without resetting the stream, so the refused body was still sent, and each retry queued another one.

## Design

| Resource | Mechanism | Why not the simpler option |
|---|---|---|
| Partly received bodies | `GrpcStreams` reads HTTP/2 frames and charges them to `UploadPool` | grpc-java buffers a message below every interceptor. |
| Unfinished bodies against running calls | Separate budgets; stalled bodies are evicted first | With one budget, bodies that never finish refuse all scoring. |
| Rows and responses | `RequestMemory` estimates them from the schema | The wire size of a rows call is under 1% of its response. |
| Callers without a token | `AnonymousMemory` closes the oldest connection | Refusing the newest lets idle connections lock everyone out. |
| Refused bodies | `StreamShedder` resets the stream, and starts new streams without a window | A client in another language does not cancel a refused call. |
| Callers that retry at once | Refusals beyond a budget are delayed or parked | A refusal costs CPU, and such callers multiply it without a bound. |
| Abandoned waits | `TokenWaits` splits a wait into short reads; `DisconnectProbe` detects a closed HTTP socket | Cancellation would have to reach the peers that serve the rows. |

## Five times the capacity

`scripts/benchmarks/overload.sh CASE`, with the cluster on four cores and the load generator on four others. Other builds and
clusters shared those cores, at load averages of 100 to 500 on 32 cores. Capacity is measured about 30 s before goodput, so a
share far from 100% in either direction may only show that the other load changed. Every run is listed, in the order of its
case. The rerun figures do not show that the three misses were noise; that needs an idle machine.

| Case | Client | Capacity, calls/s | Goodput | Backlog drained | p99 normal after that |
|---|---|---|---|---|---|
| `score` | Java | 5,175 | 169% | 1 s | 0 s |
| `score` | gRPC | 12,631 | 85% | 3 s | 0 s |
| `score` | HTTP | 7,139 | 90% | 3 s | 0 s |
| `single` | Java | 21,620; 6,692; 4,087 | **39%**; 257%; 301% | 12; 4; 3 s | 0; 1; 2 s |
| `single` | gRPC | 8,544; 2,687 | **78%**; 120% | 2; 4 s | 1; 0 s |
| `single` | HTTP | 12,119 | 126% | 1 s | 0 s |
| `backlog` | Java | 1,106 | 114% | 9 s | 0 s |
| `backlog` | gRPC | 844 | 131% | 29 s | 0 s |
| `backlog` | HTTP | 1,017 | 89% | 6 s | 6 s |
| `link` | Java | 1,198 | 105% | 7 s | 0 s |
| `link` | gRPC | 1,202; 1,134 | **31%**; 94% | over 45; 22 s | 1; 1 s |
| `link`, release 0.1.0 | gRPC | 1,203 | 0% | over 45 s | over 45 s |

No node left the topology. The first called node's resident memory peaked at 2,253 MB at most, with a heap of 2 GiB. The `score`
case on release 0.1.0 has no figure, because its load generator grew to 7 GB and was stopped.

One possible cause of the 39% is in the client: after a refusal it allows 128 calls per connection, which is about 10,000 calls/s
on four connections at a latency of 50 ms.

## Floods of expensive calls

`scripts/benchmarks/floods.sh` with 4 features of 16 dimensions and with 32 of 256, on the same busy machine. Each flood has 400
callers of the largest requests, or 4,150 to 8,300 connections, for 10 s.

| Finding | Change | Afterwards |
|---|---|---|
| The largest batches of the wide schema exhausted the trainer's heap. | See [large-entries.md](large-entries.md). | Peak of 1,682 MB, with a heap of 1,228 MiB |
| One JSON rows call exceeded the whole budget, and 6 of 135 small scores were refused. | A request is charged at most three quarters. | 0 of 260 refused |
| The first reads of 4,150 waits filled the budget, and 7 of 146 small scores were refused. | A long wait cannot start in the last eighth. | 0 of 131 refused |
| No gRPC batch succeeded in 10 s while callers repeated refused calls every 20 ms. | The generator waits 500 ms, because it seemed to spend its CPU on serializing those calls. | 28 succeeded |

The replica survived every flood, at 1,286 MB at most with a heap of 818 MiB. The p99 of the concurrent small scores was mostly
between 10 and 500 ms, and up to 4.2 s beside floods of batches; the cluster and the generator shared four busy cores. Deletions,
row operations, score batches and list features were not flooded.
