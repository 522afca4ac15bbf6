# A full budget ends a wait, and refuses no request

**Problem.** With the trainer paused, a replica that received 500 requests/s with `min_token` and `max_wait_ms = 5000` refused 1,296 of 3,500. Each
waiting request holds 61 kB, and the 64 MiB for long waits were full after 1,100. The same request without a token took 1 ms.

Waiting could exhaust four limits, and each refused the request. Fixing only the first would have moved the refusals to the next at a higher rate:

| Limit | Now |
|---|---|
| Half of `frontend.max_in_flight_size`, for waits of over 250 ms | The response of the first read is returned. |
| The whole budget, which short waits fill at 5,000 requests/s | No wait begins once three quarters are in use. Before, that check had seven eighths, and covered only long waits. |
| 4,096 reads that wait for a local copy | The read drops its token wait, and keeps its 15 ms wait for a version. |
| 1,024 reads that wait on peers | The read drops its wait, and takes a permit of the reads without one. |

**Result.** The same load on real processes got 3,500 of 3,500 responses, in one run.

**Not tried.** Charging a waiting request only for its body would let about three times as many wait, but the limit would remain.
