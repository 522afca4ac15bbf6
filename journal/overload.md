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
