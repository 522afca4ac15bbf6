# A lagging replica fetched more dense networks than fit

- **Found by** a model tester. A replica that read a network of 0.5 MB from its peer failed a quarter of its requests as `STALE`. With 2 MB and a heap of 800 MB, it exited.
- **Cause:** Each such request fetches and decodes the network, and only the number of requests was limited. The responses exceeded the peer's timeout, or the heap.
- **Fix:** Requests that need a peer's network share a 32nd of the heap and at most 64 MiB, and those that wait for a token a sixteenth. Further ones get `OVERLOADED`.
- **Second fix:** The replica keeps the latest fetched network, decoded. From cluster version 2 a request names its SHA-256, and the peer omits an equal network. Ten requests now fetch one network instead of ten.
  The workers' 32-bit hash can collide, which for a score would be a wrong answer. The shard's version also changes with steps that keep the network.
- **Cost:** One retained network per replica that has lagged, and one hash per fetched network on each side; the time was not measured.
- **Limit:** Any request may meet a new network, so the limit on concurrent ones stays.
- **Test:** `LargeNetworkReadTest`.
