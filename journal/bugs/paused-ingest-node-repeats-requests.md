# A paused ingest node executed old requests (R1, C1)

**Found by** the review tester and the clients tester, both models.

**Symptom.** An ingest node that resumed after `ingest.retry_horizon` executed requests that their callers had long since repeated on another node.
Batches trained twice, and deletions erased rows that had been created again.

**Cause.** Nothing bounded a request's age. It could wait in a socket buffer, in the router, which retried at each new placement, or on its way to
the leader. A retry that arrived just within the horizon could also reach the leader just after it.

**Fix.** Both parts of a request's age are bounded by one timeout, a twentieth of the horizon and 1 to 30 s, and fingerprints are kept for the horizon and twice that.

- After a longer pause of an I/O thread, the public listener closes each connection that was open or waiting to be accepted, without reading it.
- Each batch, deletion, operation and update of sources gets a deadline, which the leader checks. A forwarded one is converted to the leader's monotonic
  clock, so no two machines' clocks need to agree. A pause of the node also expires it, which covers a request that was being decoded.

**Rejected.** Wall-clock stamps would make ingest depend on synchronized clocks. Checking the router's deadline alone leaves the socket buffers.

**Cost.** 1.7% more fingerprints by default. For 1 s after a pause of over 30 s, the node serves no public call. The first batch that a node forwards to another machine
is sent twice. With a horizon below 200 s, a write gives up before `ingest.request_timeout`. A request that a proxy holds back for longer than the horizon still looks new.

**Tests.** `RequestDeadlineTest` and `StaleConnectionTest`. `DeduplicationTest` waits for the longer retention before it expects a fingerprint to be gone.
