# Failover in the client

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
