# The peak run of release 0.2.0

[Performance](../docs/performance.md#peak-load) has the figures. The run missed the scoring bound in its last 30 s, and the two runs after it are void.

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
