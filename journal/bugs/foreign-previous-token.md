# A foreign `previous_token` survived a short pause (X5)

**Found by** the stress tester, a model. While another ingest node was paused for 600 ms, responses kept another cluster's offsets, which no replica ever reflects.

**Cause.** An offset that its leader had not confirmed within 200 ms was kept.

**Fix.** The confirmation follows the leader like a batch. If none responds within `ingest.request_timeout`, the call fails with `UNAVAILABLE`, and its retry is a duplicate.

**Cost.** A batch whose token names a recent offset of a partition without a leader waits for that failover. The test with a deposed leader therefore delivers the
new placement after 3 s; it asserts the same offset.

**Test.** `PreviousTokenTest`.
