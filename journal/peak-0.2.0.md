# The peak run of release 0.2.0

The run missed the scoring bound in its last 30 s, and the two runs after it are void.

## Figures

Times are in ms.

200M rows, 2M events/s and 300,000 requests/s of 200 candidates for 10 minutes, with 15 shards and 15 partitions. The 350 server cores are 60 full replicas, 15 trainers and
4 ingest nodes of four cores, and 14 storage nodes and 3 coordinators of two.

```sh
tuvalu bench --url ... --api-token-file ... --rows 200000000 --event-rate 2000000 --score-rate 300000 --freshness-rate 72 --auc-rate 360 \
  --warmup-seconds 80 --seconds 600 --run-id peak --generator-count 36 --generator-index $INDEX --report partial-$INDEX.json
```

| | p50 | p99 | p99.9 | Maximum | Worst 10 s, p99 | First 570 s: p99, worst 10 s | Target p99 |
|---|--:|--:|--:|--:|--:|--:|---|
| Freshness, last replica | 88 | **399** | 1,434 | 1,876 | 1,843 | **255**, 655 | 100; the bound is 5,000 |
| Freshness, half of the replicas | 63 | **287** | | | | | 60 |
| Next swipe | 76 | **281** | 668 | 922 | 889 | **217**, 590 | 90 |
| Acknowledgement | 11 | **29** | 41 | 246 | 40 | **29**, 40 | 25 |
| Scoring | 6.1 | **19** | 34 | 412 | **61** | **18**, 24 | 15; the bound is 50 in every 10 s |

No call failed, 3.9% of the requests were hedged, and the predict-then-learn AUC was 0.749.

**The run misses the scoring bound, because the model outgrew the replicas' memory.** Beside a 3 GB heap, a machine of 16 GiB holds about 205M rows, which the new IDs
reached at about second 570, as computed from their rate. Scoring p99 was 81 and 116 in the next two seconds. This traffic has too little locality for [dormant rows](../docs/deployment.md#dormant-rows): in the following
minutes, 14% of the rows moved to disk, and with ten replicas repeatedly faulted the cluster refused 47% of the requests. Size the replicas to keep such a model in memory.
Release 0.2.0 has no [budget for hedged disk reads](../docs/deployment.md#dormant-rows), and neither this figure nor the 87% below has been measured with one.

## Distance from the floor

The floor is a C program that sends the same scoring and relay traffic, with fixed work per request and row. It ran three times for 10 s on these machines.

| p50 / p99 | Floor | Tuvalu |
|---|---|---|
| Scoring | 3.1-3.3 / 11-12 | 6.1 / 19 |
| To half of the replicas | 8 / 17-27, for the relay alone | 63 / 287 |
| To the last replica | 16-19 / 58-628, for the relay alone | 88 / 399 |

| Stage | Worker | Pull | Compute | Push | Step | Commit | Relay | Apply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Mean | 5.0 | 10.2 | 1.4 | 2.9 | 8.1 | 5.9 | 6.3 | 0.5 |

- Training sets most of the freshness: the first replica is fresh after 55 at p50, and 239 at p99. A pull waits for the slowest of 15 trainers, and a batch for the slowest of
  16 commits. The median second has a p99 of 122. One trainer was marked as slow twice, and two replicas once.
- A request costs a replica about **165 us**, against a target of 90. In a profile of one scorer on one machine, the table takes 38%, half of it waiting for memory, the call 31% and the model 12%.
- An applied row costs about **130 ns** with relaying, against a target of 100.

## What happened

I gave the replicas a 3 GB heap and a data directory, as in earlier runs, and did not compute how many rows their memory holds. It is about 205M, after 0.38 GB is
reserved for the disk's filters. The benchmark adds 8,333 rows per second to its 200M.

| Time | Scoring p99 per second, ms | Freshness p99 per second, ms |
|---|---|---|
| Seconds 0 to 569 | 18 at the median | 122 at the median |
| Seconds 570 and 571 | 81, 116 | 1,876, 1,475 |
| Seconds 572 to 599 | 19 to 36 | 132 to 1,171 |
| The next run, with a slow and a killed trainer | 33 to 147 | Up to 1,458 |
| From the first pause of ten replicas, for four minutes of faults | 47% of the run's requests were refused, and the median took 1.1 s | Probes were refused |
| 4M events/s and 600,000 requests/s | 87% were refused | 12 s at the median, to the first replica |

All three audits passed. Afterwards each replica had 29M of 209M rows on disk.

My first guess was a loop of version floors and peer reads. The CPU time of the `disk-read` threads, on a cluster that should have had no dormant row, showed the cause.
I did not observe the first demotion; its time follows from the capacity and the rate of new IDs. An earlier run's unexplained collapse of 10 s, on a cluster that reached 206M rows, may have had the same cause.

## Open questions

- **Why the first two seconds are worse than the next thirty.** Demotions are paced by insertions, so their volume does not explain it. No warm-up covers the disk path, so
  every replica probably deoptimizes its scoring and step code at the same moment.
- **Whether peer reads amplify the overload.** Five sampled replicas made 51,000 to 470,000 each. When no peer supplies the late keys, a replica reads the whole shard from a peer
  before it retries its own disk, and that raises its version floor.
- **Nothing warns before memory is full.** `tuvalu_model_row_capacity_used_ratio` includes the disks, and was 0.52.

## Failures beside the previous release

Commit `b18306a` ran on the same machines as each run of this release. The figures are the worst second's p99 in seconds: of freshness, or for ingest nodes of acknowledgements.

| Node | Killed | Paused | Slow | Cut off |
|---|--:|--:|--:|--:|
| Trainer | 1.26, 1.31, 1.26 | 1.13, 2.18, 1.77 | 1.20, 1.16, 2.85 | 1.98, 1.98, 2.33 |
| Ingest | 1.27, 1.34, 1.66 | 1.61, 1.95, 1.44 | 0.50, 0.88, 3.88 | 1.36, 1.44, 1.88 |
| Ten of 60 replicas, with 20M rows | 0.31, 0.43, 0.45 | 2.59, 0.10, 0.09 | 0.67, 0.73, 0.79 | 0.13, 0.09, 0.11 |

In the first two rows, my mistake ran most kills, pauses and slowdowns twice, 10 s apart. Faults of different roles therefore overlapped, which makes those figures
too high, and leaves none for storage nodes and coordinators. In the last row, the ten replicas were probably still avoided in most faults after the first.

## Single faults at the peak

A fault lasts 4 s, or 3 s on a storage node or coordinator, after which a killed process restarts. A slow process runs a fifth of the time. Each figure is the p99 of the worst second of one fault, in seconds:
of freshness, or for ingest nodes of acknowledgements. The bound is 1 s, and the target 0.5 s.

| Node | Killed | Paused | Slow | Cut off |
|---|--:|--:|--:|--:|
| Trainer | 0.48, **0.55**, **0.60** | **0.62**, **0.52**, **0.60** | 0.49, **0.55**, 0.39 | **0.63**, **0.61**, 0.50 |
| Ingest | 0.38, 0.40, 0.40 | 0.48, 0.46, 0.45 | 0.31, 0.35, 0.21 | 0.34, 0.39, 0.40 |
| Storage | 0.20, 0.11, 0.11 | 0.08, 0.10, 0.08 | 0.11, 0.13, 0.16 | 0.11, 0.29, 0.31 |
| Coordinator | 0.20, 0.40, 0.15 | 0.10, 0.11, 0.13 | 0.15, 0.09, 0.13 | 0.09, 0.11, 0.10 |

That run had the peak's rows and events, 15 trainers of four cores, no zones, 8 replicas and `--score-rate 24000`. No call failed, only faulted nodes were marked as slow, and the worst 10 s of scoring had a p99 of 21.
Two faults of ingest nodes delayed freshness by **0.55 s**. The worst second after a return had **0.70 s**, against a target of 1.5 times the normal 0.08 s.
In the simulator and on one machine, detection takes 0.25 s and a takeover 0.07 s; the rest is the backlog.

The [journal](performance-cluster.md) has faults of ten replicas at once, delay, loss and slow disks, on earlier builds.

## A billion rows

78 [scorers](../docs/deployment.md#scorers-and-holders), 36 holders, 24 trainers and 4 ingest nodes of four cores, and 40 storage nodes and 3 coordinators of two. With `table.max_memory = 1800M` on the
trainers, about 87% of the rows are [only on disk](../docs/deployment.md#dormant-rows).

```sh
tuvalu bench --url ... --api-token-file ... --rows 1000000000 --event-rate 2000000 --score-rate 300000 --popularity active-set \
  --warmup-seconds 90 --seconds 300 --freshness-rate 36 --auc-rate 72 --faulted ... --run-id ... --generator-count 36 --generator-index $INDEX
```

```hocon
cluster { shards = 24, partitions = 24 }
serving { copies = 9, relay_fanout = 9, scorers = "scorer-.*", active_rows = 170000000 }
trainer.batch_interval = 20ms
```

A holder, a scorer and a trainer lose power in turn, and others load their shards. No call failed.

| ms | p50 | p99 | p99.9 | Maximum | Worst 10 s, p99 | Bound | Target p99 |
|---|--:|--:|--:|--:|--:|---|---|
| Scoring | 13 | **32** | 58 | 303 | 40 | 50 in every 10 s | 30 |
| Freshness, last scorer | 115 | **268** | 500 | 514 | 506 | 5,000 | 200 |
| Freshness, half of the scorers | 84 | 146 | | | | | |
| Acknowledgement | 9.5 | 27 | 50 | 289 | 35 | | |

A request spends 5 ms in its scorer, nearly all of it waiting for a round of calls and their round trip. Four scorers answered last in 97% of the slowest freshness samples.

A second run raised the requests' share of uniform IDs for 10 s at a time, with `--score-uniform-shares`. A third had `--uniform-share 0.05`, which includes the events; ingest refused none.

| Uniform IDs | Admitted requests/s | Their p99 in the median second, ms | Other requests | Refusals end after |
|---|--:|--:|---|--:|
| 5% | 125,000 | 73 | `OVERLOADED` | 1 s |
| 100% | 6,000 | 53 | `OVERLOADED` | 1 s |
| 5%, in events too | 108,000 | 87 | `OVERLOADED` | |

The admitted requests **miss** their target of 50 ms; their times include the retries after a refusal. The [journal](dormant-rows.md#the-tail-of-dormant-reads) has the profile.

With 60M rows, 88% of them dormant, `--event-rate 333000 --score-rate 48000 --seconds 120` gave ten full replicas with disks a scoring p50 of 6.2 and a p99 of 21.
