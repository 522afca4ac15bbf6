# The peak run of release 0.2.0

The run missed the scoring bound in its last 30 s, and the two runs after it are void.

## The figures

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
Release 0.2.0 has no [budget for hedged disk reads](../docs/deployment.md#dormant-rows), and neither figure of refusals has been measured with one.

### Distance from the floor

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
