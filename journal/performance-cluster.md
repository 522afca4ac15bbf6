# Performance on a cluster

Runs before release 0.2.0. [Performance](../docs/performance.md) has the current figures.

Each figure of Tuvalu's is from one run of [`tuvalu bench`](../docs/performance.md#the-benchmark) whose audit passed. The machines are cloud VMs (AMD EPYC,
4 GiB per core, Temurin 25) on shared hosts. Their traffic passes through a tunnel that runs on their own cores, and their
speeds differ by up to a factor of two. Ingest nodes, trainers, full replicas, scorers and generators had `-Xms3g -Xmx3g -XX:+AlwaysPreTouch`, and
storage nodes `storage.write_cache = 512MiB`. Release 0.1.0 ran with a `trainer.step_interval` of 20 ms and a `trainer.batch_interval` of 16 ms.

## Peak load

200M rows, 2M events/s and 300,000 requests/s of 200 candidates for 10 minutes, on 350 server cores. Each of 60 replicas holds all 15 shards, and there are 15 partitions.
Standbys, checkpoints and truncation run. The code is commit `4e3e12d` with `027b282` and `ea51d10`, which precedes lists and objectives in the API.

```sh
tuvalu bench --url ... --api-token-file ... --rows 200000000 --event-rate 2000000 --score-rate 300000 \
  --warmup-seconds 75 --seconds 600 --run-id peak --generator-count 40 --generator-index $INDEX --report partial-$INDEX.json
```

| ms | p50 | p99 | p99.9 | Maximum | Worst 10 s, p99 | 0.1.0 on the same machines for 40 s, p50 / p99 | Target p99 |
|---|--:|--:|--:|--:|--:|--:|---|
| Freshness, last replica | 90 | 200 | 332 | 387 | 373 | 311 / 655 | 100: **missed**. A third of 0.1.0's: met |
| Freshness, half of the replicas | 71 | 147 | | | | 156 / 212 | 60: **missed** |
| Next swipe | 83 | 165 | 222 | 414 | 233 | | 90: **missed** |
| Acknowledgement | 9.7 | 32 | 69 | 281 | 56 | 9.5 / 38 | 25: **missed** |
| Scoring | 5.6 | 21 | 64 | 293 | 53 | 9.2 / 45 | 16: **missed** |

No call failed, and 3.7% of the requests were hedged. The predict-then-learn AUC was 0.751.

The worst window **misses** the scoring bound of 50 ms. In it, one of the 40 generators was short of CPU: it started its calls 42 ms late at p99, and had a scoring p99 of 187 ms.
The other 39 together had 18 ms.

| Role | Machines x cores | Cores used by the processes | MB/s sent to nodes other than storage |
|---|---|--:|--:|
| Replica | 60 x 4 | 87 | 1,890 |
| Trainer | 15 x 4 | 15 | 850 |
| Ingest | 4 x 4 | 3.3 | 66 |
| Storage | 14 x 2 | | |
| Coordinator | 3 x 2 | | |

### Distance from the floor

The floor is a C program that sends the same scoring and relay traffic, with fixed work per request and row. It ran three times for 10 s on these machines.

| p50 / p99, ms | Floor | Tuvalu |
|---|---|---|
| Scoring | 3.5-3.7 / 12-14 | 5.6 / 21 |
| To half of the replicas | 10-12 / 18-19, for the relay alone | 71 / 147 |
| To the last replica | 26-35 / 66-403, for the relay alone | 90 / 200 |

| Stage | Worker | Pull | Compute | Push | Step | Commit | Relay | Apply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Mean, ms | 5.1 | 11.9 | 1.9 | 3.6 | 8.9 | 7.0 | 6.0 | 0.5 |

- **Training, not the relay, sets most of the freshness.** The first replica is fresh after 63 ms at p50. A pull waits for the slowest of 15 trainers, and a batch for the
  slowest of 16 commits. Each trainer moves about 13,000 packets and sends 85 MB a second, in a burst at each tick, and its tunnel takes as much CPU as its process.
- **A request costs a replica about 160 us,** against a target of 90. Table reads are about 40% of its Java samples, and Netty, gRPC and protobuf 21%.
- **An applied row costs about 125 ns** with relaying, against a target of 100. Half of the Java samples wait for the row's memory.

## Failures at peak

The same cluster and load for 8 minutes, with the [failure detector](failure-detector.md) and a fault every 8 s. A fault lasts 4 s, after which a killed process
restarts; a slow process runs a fifth of the time. The build had a stricter limit on relay probes. No call failed. Each figure is the p99 of the worst second after one fault, in seconds.

| Node | Latency | Killed | Paused | Slow | Cut off |
|---|---|--:|--:|--:|--:|
| Trainer | Freshness | 0.47, 0.64, 0.47 | 0.45, 0.96, 0.70 | 0.61, 0.91, **1.2** | **2.0**, 0.54, 0.47 |
| Ingest | Acknowledgement | 0.55, 0.42, 0.59 | 0.53, 0.51, **9.5** | 0.51, 0.32, 0.47 | 0.46 |
| Storage | Freshness | 0.19, 0.24, 0.31 | 0.14, 0.34, 0.26 | 0.27, 0.11, 0.15 | |
| Coordinator | Freshness | 0.23, 0.19, 0.76 | 0.20, 0.16, 0.25 | 0.13, 0.17, 0.25 | |
| Ten replicas | Freshness of the others | 0.20, 0.45 | 0.40, 0.18, 0.14 | 0.27, 0.19, 0.34 | |

The bound is 1 s, which the bold figures **miss**, and the target is 0.5 s. In the 9.5 s case, two further ingest nodes were marked as slow under the paused one's load. After a return,
freshness reached 0.7 s, and once 1.05 s. Scoring had a p99 of 32 ms, and **missed** its bound with 75 ms in the worst 10 s.

With the code of the previous section, a restarted replica was ready with all 200M rows after 59 s, against a target of 60.

## Twice the event rate

The same cluster for 60 s with `--event-rate 4000000`. Ingest refused nothing, and no call failed.

| ms | p50 | p99 | Worst 10 s, p99 | Limit |
|---|--:|--:|--:|---|
| Freshness | 243 | 565 | 737 | 5,000: met |
| Acknowledgement | 18 | 62 | 69 | |
| Scoring | 8.1 | 29 | 35 | 50: met |

## Slow machines

A quarter of the peak: `--rows 50000000 --event-rate 500000 --score-rate 75000 --seconds 260`, on 15 replicas, 5 trainers, 4 ingest nodes, 5 storage nodes and 3 coordinators, with
5 shards, 5 partitions and `serving.relay_fanout = 4`. Commit `3fb19ed`, which precedes two changes to the detection of packet loss. Each fault lasts 9 s. The figures are the median and the maximum of the
p99 of each second, from about 3 s into the fault until its end, in ms. The faulted replica does not count for freshness. The host of another replica withheld about two cores for much of the time.

| Slow node | Fault | Freshness | In 0.1.0 | Acknowledgement | In 0.1.0 |
|---|---|--:|--:|--:|--:|
| None | | 86 (112) | 226 (233) | 19 (23) | 41 (61) |
| Trainer | A fifth of its CPU | 100 (110) | 561 (729) | 18 (26) | 35 (55) |
| | 100 ms of delay | 80 (84) | 1,397 (1,491) | 20 (22) | 35 (52) |
| | 2% loss | 65 (75) | 305 (465) | 27 (33) | 41 (47) |
| Ingest | A fifth of its CPU | 91 (164) | 251 (319) | 20 (22) | 118 (176) |
| | 100 ms of delay | 77 (86) | 155 (205) | 25 (38) | 302 (313) |
| | 2% loss | 58 (87) | 282 (326) | 21 (24) | 41 (54) |
| Storage | A fifth of its CPU | 68 (96) | 200 (249) | 20 (22) | 37 (75) |
| | 100 ms of delay | 63 (69) | 82 (91) | 21 (22) | 29 (46) |
| | 2% loss | 76 (106) | 83 (107) | 24 (29) | 29 (45) |
| | 20 disk operations/s | 65 (78) | 102 (125) | 25 (32) | 36 (40) |
| Replica | A fifth of its CPU | 62 (66) | 255 (342) | 20 (28) | 33 (37) |
| | 100 ms of delay | 68 (77) | 311 (565) | 24 (27) | 32 (34) |
| | 2% loss | 79 (**483**) | 272 (463) | 19 (22) | 31 (89) |
| Coordinator | A fifth of its CPU | 65 (73) | 177 (193) | 19 (34) | 34 (36) |
| | 100 ms of delay | 63 (114) | 88 (97) | 29 (30) | 37 (46) |
| | 2% loss | 95 (**226**) | 106 (123) | 22 (30) | 34 (63) |
| | 20 disk operations/s | 60 (78) | 90 (115) | 23 (29) | 29 (87) |

The target is at most twice the normal values, which the two bold seconds **miss**. The other roles have no disk. Over the whole run, the slowest freshness was 631 ms, and the worst 10 s
had a scoring p99 of 23 ms (0.1.0: 58 ms).

With 1M events/s and one trainer at a fifth of its CPU for 45 s, freshness rose to 1.9 s, and its p99 was about 160 ms after 5 s. Acknowledgement p99 was 31 ms, with no refusal.
