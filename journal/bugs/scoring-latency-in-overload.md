# Admitted scoring requests were late in an overload

**Found by** a model, on one core and at full size. At 20,000 requests/s, a replica on one core had a p99 of 1,020 ms. At twice the peak's requests, 60 replicas refused nothing and had 82 ms.

| Cause | Fix | Test |
|---|---|---|
| The backlog was in sockets, and the limits counted calls. | [Admission by wait](../scoring-admission.md) | `ScoringAdmissionTest`, `ScoringQueueTest`, `ScoringSchedulerTest` |
| The client kept 128 calls pending on a refusing connection, and its refunded retries displaced other calls. | A limit that follows the refusals, and stricter budgets | `ScoringLimiterTest`, `RefusedReadTest` |
| `bench` selected the worst window by a p99 that refusals make infinite. | `worst_10s_success_window` | `LatencySummaryTest` |

**Cost.** A caller that keeps over 25 ms of work pending on one thread now gets `OVERLOADED`, where it waited. Plain gRPC callers get less goodput in an overload.
