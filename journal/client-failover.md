# Failover and routing in the client

## Paused and killed nodes

A paused node keeps its connections open and answers nothing. The controller needs about a second to notice, and scoring must
stay under 50 ms meanwhile, so the client cannot wait for the topology.

| Option | Outcome |
|---|---|
| A short timeout per attempt | Not built. A large or cold request that needs longer would be abandoned on every node. |
| Hedge and cancel the loser | Not built. The loser's late answer is the cheapest proof that its node has recovered. |
| **Hedge, keep the loser, and suspect its node** | Only the calls of the first 15 ms pay the delay. Later ones avoid the node until it answers a probe. |

With three fake replicas in one process, 2,000 calls/s and a machine at a load of 79 on 32 cores, the slowest of 4,000 calls
took (three rounds, no failed call):

| Fault | Slowest call, ms |
|---|---|
| None | 17, 16, 22 |
| One replica stops answering | 26, 25, 19 |
| One replica's server is shut down | **181**, 28, 12 |

The 181 ms was the process's first shutdown and first failed call. Class loading and deoptimization are the likely cause,
but that was not confirmed.

Against a real local cluster (one run at a load of over 100; 1,000 scores/s and 200 batches/s; no failed call):

| Fault | Slowest score, ms | Slowest acknowledgement, ms |
|---|---|---|
| None (four intervals) | 19-54 | 43-91 |
| `SIGSTOP` to a replica | 91 | 66 |
| `SIGKILL` to a replica | 25 | 86 |
| `SIGSTOP` to an ingest node | 70 | 2,471 |
| `SIGKILL` to an ingest node | 19 | 1,249 |

At that load the noise exceeds the 50 ms bound, so this run does not show that a paused replica stays within it.

The first version suspected a node whenever an attempt was late. Tracing a paused ingest leader showed the flaw: the healthy
node that forwards the retry is late too, so both were suspected, and retries went to either. A node is now suspected only if
it has answered nothing since the attempt began. When all are suspected, the one that answered last is chosen.

gRPC's reconnect backoff grows to two minutes, and would keep a restarted node unused for as long. A transport failure
resets it, at most every 100 ms.

## Repeated batches

At the peak, one paused ingest node of four was followed by 10 s of late acknowledgements. Another was still warming up, so two carried the load. That run had 65,855 hedges
and 19,871 refusals. I expected forwarding to be the cause. But a leader that responded to other calls was not suspected, so it received each of its own late batches
again every 100 ms.

A node repeats a batch at each new leader by itself, so it now gets at most one pending attempt of a call. A batch goes to another node only if that is its
unsuspected leader, or if every node that has it is suspected.

| `RoutingClientTest`, extra attempts | Before | Bound now |
|---|--:|--:|
| 1,000 batches while storage is slow | 119 | 9 |
| 20 batches in a storage stall of 1 s | 160 | One per batch and other node |

The simulator charges nothing for CPU, so the effect on the overload itself was not measured.

## Slow replicas

At peak, one of 60 replicas lost a third of its cores to its host, kept getting 1/60 of the requests, and set the scoring
p99. The first guess was that the client's routing had failed. It had not been used: the benchmark called the replicas in
turn unless `--failover` was given. The routing was weak too. It compared unanswered calls, and a client that sends 125
requests/s to a replica usually has none.

No local cluster has 60 replicas and 24 clients, so the options were first compared in a throwaway discrete-event model:
300,000 requests/s, a log-normal round trip (p50 2.3 ms, p99 11 ms, as pinged at peak), 230 us of service, and a 55 ms
freeze of each machine every 20 s. Three replicas are paused for 50 of every 100 ms. One seed; shares are relative to an
even share.

| Selection | Hedge delay | p99, ms | p99.9, ms | Hedges | Share of a slow replica | Highest share |
|---|---|--:|--:|--:|--:|--:|
| Random | None | 41.6 | 53.3 | 0 | 0.99 | 1.02 |
| Fewer unanswered calls (the old client) | 15 ms | 13.7 | 21.0 | 0.8% | 0.57 | 1.04 |
| Peak EWMA | None | 12.2 | 45.8 | 0 | 0.10 | 1.13 |
| Peak EWMA | 15 ms | 12.1 | 19.5 | 0.4% | 0.09 | 1.12 |
| Fewer unanswered calls | p95 | 10.9 | 14.3 | 3.5% | 0.56 | 1.06 |
| **Peak EWMA** | **p95** | 10.6 | 13.7 | 3.5% | 0.09 | 1.13 |
| Plain EWMA | p95 | 10.5 | 13.5 | 3.4% | 0.05 | 1.22 |
| Peak EWMA, at random by 1/cost² | p95 | 10.8 | 13.9 | 3.5% | 0.20 | 1.09 |
| Peak EWMA | p98 | 11.7 | 15.6 | 1.5% | 0.09 | 1.12 |
| Peak EWMA | p92 | 10.0 | 12.9 | 5.4% | 0.09 | 1.12 |

Hedging gains the latency, and selection takes the load off the slow replica, which its delta stream needs. The plain
EWMA is as fast as the peak one, but loads the fastest replicas more. Time constants of 100 ms and 2 s gave the same p99 as
500 ms, within 0.1 ms. Fewer than 5% of the calls are hedged because timers are rounded up to 2 ms.

The model also found a defect. The first p95 tracker raised the delay whenever a hedge timer expired. With round trips
15 times as long, as in partitioned serving, it hedged 10% of the calls, which is the whole budget: its feedback arrives one
delay late, and 1,250 calls had lowered the delay meanwhile. It now compares each response's latency with the current delay.

| Hedge delay, at a p50 of 35 ms | p99, ms | p99.9, ms | Hedges |
|---|--:|--:|--:|
| 15 ms | 161 | 270 | 9.9% |
| p95 from expired timers | 147 | 234 | 10.0% |
| **p95 from responses** | 141 | 181 | 4.9% |

On real processes, the clients of `4cab441` and `0276af4` ran alternately against the same server build, on an otherwise
idle 32-vCPU machine. One of six replicas was paused for 50 of every 100 ms, at 1,500 requests/s and 50,000 events/s for 8 s.
`benchmarks/slow-replicas.sh` applies the same fault.

| Client | Scoring p99 in three runs, ms | Maximum, ms | Hedges | The slow replica's share |
|---|---|---|---|---|
| Each replica in turn | 48.9, 49.2, 49.4 | 56 to 57 | 0 | 16.7% |
| Old routing | 16.5, 16.2, 16.9 | 19 to 21 | Not counted | Not counted |
| New routing | 4.5, 4.7, 4.4 | 7.5 to 10.3 | 0.8 to 0.9% | 1.2 to 1.5% |

Freshness p99 was 66 to 69 ms in all nine runs: a paused replica gains nothing from less load. The gain for a replica that
is short of CPU, and the penalty for `age_ms`, have not been measured on real processes.

## Retries in an overload

A refused read was retried until its 5 s timeout, outside the hedge budget. It now needs the same budget, and otherwise
fails. Two replicas that shared one core were offered 12,000 requests/s, about twice their capacity (one run each, on a busy machine):

| Client | Answered per second | p50 of all requests, ms |
|---|--:|--:|
| Old routing | 5,491 | 4,358 |
| New routing | 6,588 | 627 |

Batches are still retried until their timeout, because that is how ingest's backpressure reaches a sender.
