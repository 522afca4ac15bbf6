# Abandoned `/metrics` requests delayed large batches for 30 s (X3)

**Found by** the stress tester, a model, with a client that sent scrapes for 5 s and disconnected after each.

**Cause.** Each request queued its own scrape, without a reservation, in the pool that also decodes large bodies.

**Fix.** Requests share the scrape that has not started yet, so the queue holds at most one, and no response predates its request.

**Cost.** None.

**Test.** `AbandonedRequestTest.queuedMetricsRequestsShareOneScrape`.
