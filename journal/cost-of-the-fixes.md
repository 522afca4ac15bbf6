# What the fixes of 0.3.0 cost on one machine

```sh
scripts/benchmarks/cases.sh '--replicas 3' '--rows 20000000 --event-rate 1000000 --score-rate 30000' '--warmup-seconds 40 --seconds 20'
```

The two commits ran alternately, three times each, on an otherwise idle machine with 32 cores and 128 GiB. All six runs reached both rates and passed their audits.
A cell has the median and the range.

| | `5f1c16d4` | `870a9fad` |
|---|--:|--:|
| Freshness p99, ms | 65 (40 to 336) | 58 (41 to 203) |
| Acknowledgement p50, ms | 7.5 (7.5 to 9.9) | 7.4 (7.2 to 19.3) |
| Acknowledgement p99, ms | 37 (14 to 136) | 31 (14 to 136) |
| Scoring p99, ms | 6.6 (6.4 to 9.0) | 6.7 (6.7 to 8.0) |
| Trainers' cores | 5.4 (5.4 to 5.6) | 5.7 (5.3 to 5.7) |
| Replicas' cores | 4.8 (4.7 to 5.3) | 4.8 (4.6 to 4.8) |
| Ingest nodes' cores | 1.5 (1.5 to 1.6) | 1.5 (1.4 to 1.5) |
| Storage nodes' cores | 2.0 (1.9 to 2.9) | 2.0 (1.8 to 2.2) |

No difference exceeds the spread. The trainers may need 6% more CPU, which would agree with the [longer skip histories](swipe-order.md).
In the second pair of runs, the log's stage took 12 and 24 ms instead of 4 on both commits, for a reason that was not measured. The ranges could therefore hide a moderate change of the tails.

## After the work on overload

The same method, on another machine. The cells have the runs in their order.

| | `5f1c16d4` | `bee8ff31` |
|---|--:|--:|
| Freshness p50, ms | 18, 13, 14 | 19, 14, 27 |
| Freshness p99, ms | 47, 33, 86 | 53, 79, 193 |
| Acknowledgement p99, ms | 15, 13, 57 | 15, 21, 152 |
| Scoring p99, ms | 7.6, 6.6, 6.5 | 7.4, 16.9, 7.0 |
| Trainers' cores | 5.7, 5.1, 5.1 | 6.0, 6.0, 5.3 |
| Replicas' cores | 5.1, 4.5, 4.5 | 4.9, 4.9, 4.3 |
| Mean append to the event log, ms | 4.0, 3.4, 8.3 | 3.8, 3.8, 17.9 |

The new build's freshness was worse in all three pairs, and its trainers used 4% to 18% more CPU. Its second run had a generator that was 6 ms late at p99, and its third had slow appends, so three runs do not separate the tails from the noise.

Five further pairs, with `28e85ca7`, did not confirm that. Their host withheld up to a sixth of the CPU, and the tails follow that more than the commit.

| | `5f1c16d4` | `28e85ca7` |
|---|--:|--:|
| Seconds for which the cores waited for the host | 458, 178, 33, 197, 15 | 51, 568, 7, 110, 80 |
| Freshness p99, ms | 737, 1,475, 770, 209, 43 | 143, 1,442, 116, 48, 115 |
| Scoring p99, ms | 174, 59, 25, 46, 7.0 | 13, 36, 8.8, 6.6, 15 |
| Trainers' cores | 5.5, 5.7, 5.5, 5.8, 5.8 | 6.2, 5.8, 6.3, 5.6, 6.3 |

## After the testers' finds

The host withheld 15% to 30% of the CPU, so both commits were overloaded, and these runs show their behavior then instead of a cost.

| | `5f1c16d4` | `5204f349` |
|---|--:|--:|
| Seconds for which the cores waited for the host | 1,533, 1,028, 657 | 975, 927, 585 |
| Freshness p50, ms | 12,517, 8,454, 514 | 5,243, 4,358, 81 |
| Scoring p50, ms | 64, 25, 9.7 | 104, 18, 6.0 |
| Requests served per second, of 30,000 | 30,000, 29,997, 30,000 | 22,682, 29,597, 30,000 |
| Trainers' cores | 4.6, 4.3, 5.7 | 5.2, 5.8, 6.2 |

The new build refused requests where the old one queued them, and its training lagged less.

On a quieter host, all six runs reached both rates and passed their audits. The tails follow the appends, and the trainers need about 5% more CPU.

| | `5f1c16d4` | `d79382fd` |
|---|--:|--:|
| Freshness p50, ms | 14, 20, 19 | 28, 18, 15 |
| Freshness p99, ms | 157, 183, 46 | 115, 43, 342 |
| Scoring p99, ms | 8.1, 14.2, 9.0 | 12.6, 6.7, 7.4 |
| Mean append to the event log, ms | 6.4, 7.0, 3.7 | 8.1, 3.5, 11.7 |
| Trainers' cores | 5.4, 5.7, 5.6 | 6.1, 5.9, 5.9 |
