# Release 0.1.0 on a cluster

Each figure of Tuvalu's is from one run of [`tuvalu bench`](../docs/performance.md#the-benchmark) whose audit passed. The machines are cloud VMs (AMD EPYC,
4 GiB per core, Temurin 25) on shared hosts. Their traffic passes through a tunnel that runs on their own cores, and their
speeds differ by up to a factor of two.

## Peak load

200M rows, 2M events/s and 300,000 requests/s of 200 candidates for 10 minutes, on 60 replicas that each hold every shard,
with standbys, checkpoints and truncation running. Commit `8913874`. Scoring goes through the [Java client](../docs/client.md), which
sent each replica 0.7 to 2.2% of the requests and hedged 5.2% of them.

```sh
tuvalu bench --url ... --api-token-file ... --rows 200000000 --event-rate 2000000 --score-rate 300000 \
  --warmup-seconds 60 --seconds 600 --run-id peak --generator-count 40 --generator-index $INDEX --report partial-$INDEX.json
```

```hocon
cluster { shards = 15, partitions = 15 }
trainer { step_interval = 20ms, batch_interval = 16ms }
storage.write_cache = 512MiB
catch_up.donor_rate = 64MiB
```

Ingest nodes, trainers, replicas and the four-core generators had `-Xms3g -Xmx3g -XX:+AlwaysPreTouch`. The preload took 88 s.

| ms | p50 | p99 | p99.9 | Maximum | Worst 10 s, p99 | Bound | Target |
|---|--:|--:|--:|--:|--:|---|---|
| Freshness | 143 | 506 | 692 | 774 | 754 | p99 5,000: met | 100: **missed** |
| Acknowledgement | 11.4 | 48.1 | 93.2 | 416 | 80.9 | | 25: **missed** |
| Scoring | 4.4 | 32.8 | 72.2 | 404 | 61.4 | 50 in every window: **missed** | 10: **missed** |

No call failed. A replica used 51 B per row and a trainer 71 B, within the targets of 56 and 72. The cluster's
predict-then-learn AUC is [0.006 above](../docs/model.md) that of a sequential fp32 run. That **misses** "within 0.005", on the better side.

| Role | Machines | Cores | Busy cores | Of these, the node's process | MB/s sent |
|---|---|--:|--:|--:|--:|
| Replica | 60 x 6 | 360 | 206 | 124 | 3,306 |
| Trainer | 15 x 4 | 60 | 28 | 13 | 1,380 |
| Storage | 16 x 2 | 32 | 16 | | under 16 |
| Ingest | 4 x 4 | 16 | 8 | 3 | 318 |
| Coordinator | 3 x 2 | 6 | 2 | | under 3 |
| Total | 98 | 474 | 259 | | 5,004 |

The target of 350 cores is **missed**. A layout of 350 cores, with four-core replicas, held the same rates for 40 s, but
[with a scoring p99 of 76 to 105 ms](fan-out.md#350-cores). The fullest storage node held 17 GB.

| Stage | Worker | Pull | Compute | Push | Step | Commit | Relay | Apply | Sum |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Mean, ms | 7.7 | 8.1 | 1.7 | 4.3 | 11.7 | 7.4 | 7.7 | 1.0 | 50 |

### Why the latency targets are missed

- **Freshness is a maximum.** An average path takes 50 ms, but a batch is fresh only after the slowest of 16 commits and 960
  deliveries, and of 60 answers to the probe:

  | Freshness until | p50, ms | p99, ms |
  |---|--:|--:|
  | The first replica | 62 | 130 |
  | Half of the replicas | 73 | 143 |
  | The last replica | 143 | 506 |

- **A few replicas set the p99.** Four of them answered last in 91% of the slowest hundredth of the samples. During the worst
  window, the host of one withheld 1.3 to 2.5 of its 6 cores. The median second had a freshness p99 of 211 ms.
- **The network takes most of the scoring target's budget, or more.** A bare TCP echo server under a replica's packet rate
  [has a p99 of 7 to 27 ms](fan-out.md#the-floor-under-this-network) on such VMs, depending on the minute. Scoring
  p99 was 31 ms in the median second, and over 50 ms in 38 of the 600.
- **Acknowledgements** spend 6.7 ms on average in the log. They share the generators' I/O threads and tunnels with scoring; how
  much of their tail arises there was not measured.

### Distance from the roofline

| Quantity | Limit | Measured |
|---|---|---|
| Bytes per changed row to a replica | 10 for 16 four-bit codes and a bias | 12 to 13 |
| Delta traffic per replica | About 300 MB/s before the tunnel's latency rises | 57 MB/s in, 49 out |
| Freshness p50 | About 35 ms: seven network stages, two fsyncs and one step interval | 62 ms to the first replica, 143 to the last |
| CPU per request | About 70 us: 400 lookups at the [memory limit](performance-per-core.md#roofline), scoring and gRPC | About 190 us, in a run with 12 replicas |

## Failures at peak

The same cluster and load for 100 s, with 14 trainers and `--faulted` for two replicas. A pause lasts 4 or 5 s, and a killed
process is restarted after 4 s. Each row covers the time until the next fault, so it includes a node's return. No event was
lost or repeated. Of 30M requests, 91 were refused, all in the 2 s in which the paused replica resumed.

| Fault | Slowest acknowledgement, s | Worst freshness, s | Scoring p99 in the worst second, ms |
|---|--:|--:|--:|
| None | 0.24 | 0.51 | 102 |
| Replica killed | 0.24 | 0.85 | 115 |
| Replica paused | 0.18 | 0.87 | 101 |
| Storage node paused | 0.13 | 0.60 | 40 |
| Storage node killed | 0.11 | 0.61 | 47 |
| Coordinator paused, not the controller's | 0.13 | 0.41 | 37 |
| Coordinator killed, not the controller's | 0.14 | 0.50 | 38 |
| Ingest node paused | 1.8 | 0.80 | 95 |
| Ingest node killed | 1.7 | 0.66 | 38 |
| Trainer paused | 1.2 | 2.0 | 42 |
| Trainer killed | 0.15 | 2.7 | 48 |

Every fault is within the 3 s target. Both replicas were relays, and their children stayed within the target of 1 s. Scoring
p99 was 45 ms over the run, and 69 ms in its worst 10 s, which **misses** the bound of 50. The killed replica was ready with all 200M rows 52 s after its restart;
the target is 60 s.

### A starved trainer is not failed over

The fifteenth trainer was stopped by hand before that run, because its host had begun to leave it under one of its four cores.
It still sent heartbeats, so it kept its shard, and every batch needs every shard.

| Load while it ran | Result |
|---|---|
| The peak, with the same faults, for 160 s | Training ran at about 65% of the event rate from before the first fault, and 79% of the freshness samples exceeded 30 s, so the bound of 5 s is **missed**. Scoring p99 was 38 ms, and the audit passed. Three of 640,000 batches failed with `INTERNAL`. |
| Twice the event rate | The ingest nodes collapsed under retries, and recovered without a restart. The run was stopped before its audit, so it has no figures; the [journal](fan-out.md#the-two-ten-minute-runs) has the diagnosis. |

## Twice the event rate

60 s of `--event-rate 4000000` on the 14 trainers, with the same scoring load.

| Result | Measured |
|---|---|
| Events acknowledged | All, with no refusal; p99 107 ms |
| Backlog | Up to 530 MB, and drained within 15 s of the end |
| Scoring | p50 7.7 ms and p99 45 ms, within the target of 50, with no failure; 60 ms in the worst 10 s, which **misses** the bound |
| Freshness until half of the replicas | p50 2.3 s, p99 12.6 s |
| Freshness until the last replica | p50 19 s, and over the probe's limit of 30 s for 5% of the samples |

The last replica's host withheld 3 of its 6 cores. The client sent it 0.1% of the requests.

## Partitioned serving

200M rows on one-core replicas with 4 GB and an 800 MB heap, in serving groups of 8, so that no machine can hold the model.
The rest of the cluster was 3 coordinators and 8 storage nodes of 2 cores, and 2 ingest nodes and 8 trainers of 4. It grew
between the runs, by starting replicas and raising `serving.copies`. Commit `bd28f22`.

```sh
tuvalu bench --url ... --api-token-file ... --rows 200000000 --event-rate 500000 --score-rate $RATE \
  --warmup-seconds 60 --seconds 25 --freshness-rate 10 --auc-rate 20 --run-id ... --generator-count 12 --generator-index $INDEX
```

```hocon
cluster { shards = 16, partitions = 8 }
trainer { step_interval = 50ms, batch_interval = 20ms }
storage.write_cache = 512MiB
catch_up.donor_rate = 64MiB
```

Latency is at 100 requests/s per replica, where no call failed. Throughput is what the cluster answered during 15 s of 400
requests/s per replica; it refused the rest as `OVERLOADED`, and the answers took 200 to 290 ms at p50.

| Replicas | `serving.copies` | Freshness p50, p99 | Scoring p50, p99 | Process CPU per request | Throughput, requests/s | Of linear |
|--:|--:|--:|--:|--:|--:|--:|
| 48 | 6 | 178, 492 ms | 18, 166 ms | 2.2 ms | 15,700 | |
| 104 | 13 | 315, 721 ms | 23, 178 ms | 2.3 ms | 30,500 | 89% |
| 200 | 25 | 328, 557 ms | 20, 163 ms | 2.2 ms | 55,300 | 84% |

The target of 80% of linear scaling is met. The targets of 250 ms for freshness and 25 ms for scoring, and the bound of 50 ms,
are **missed**. A request waits for the slowest of 7 calls to machines that have little idle time: on five sampled replicas,
Tuvalu's threads took 12 to 21% of the core, the host withheld 10 to 43%, and the tunnel and the kernel took most of the rest.
The p99 also rises every other second on all machines at once, together with the withheld time; the cause of that period is unknown.

In a further 35 s at 200 replicas, one replica was paused for 8 s and another was killed and restarted. No call failed, scoring
p99 stayed at 163 ms, and the worst freshness was 950 ms. Where the latency without faults is lower, on
[one machine](performance-single-machine.md#membership-changes-with-partitioned-serving), 99% of the requests stay within 50 ms.
