# A lagging replica fetched more dense networks than fit

- **Found by** a model tester. A replica that read a network of 0.5 MB from its peer failed a quarter of its requests as `STALE`. With 2 MB and a heap of 800 MB, it exited.
- **Cause:** Each such request fetches and decodes the network, and only the number of requests was limited. The responses exceeded the peer's timeout, or the heap.
- **Fix:** Requests that need a peer's network share a 32nd of the heap and at most 64 MiB, and those that wait for a token a sixteenth. Further ones get `OVERLOADED`.
- **Not built:** Naming the held network in the request, as workers do. Their 32-bit hash can collide, which for a score would be a wrong answer, so it needs a new field. Until then, such a replica serves fewer requests than it could.
- **Test:** `LargeNetworkReadTest`.
