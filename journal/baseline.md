# The baseline

The tag `baseline` is commit `1cb307c`, the first on which the whole data path passed the benchmark's audit. Its steps carry
absolute rows, and every replica subscribes to the owners directly. Later versions are compared with it in
[Performance on one machine](performance-single-machine.md).

## First measurements

20M rows and 3 replicas on an otherwise idle 32-vCPU AMD EPYC VM, with `benchmarks/cases.sh` and timed intervals of 10 to 15 s.
Every run passed its audit. Latencies are p50 / p99 in ms; "inf" means that more than 1% of the operations failed.

| Offered events/s, requests/s | Achieved | Freshness | Acknowledgement | Scoring | Refused requests |
|---|---|---|---|---|---|
| 500,000, 15,000 | All | 24 / 60 | 4.9 / 27 | 1.3 / 10 | 0 |
| | All | 25 / 52 | 5.1 / 22 | 1.5 / 12 | 0 |
| | All | 26 / 92 | 5.7 / 39 | 1.3 / 15 | 0 |
| The same, while the host withheld about 4 vCPUs | 500,000, 14,956 | 362 / inf | 27 / 1,565 | 19 / inf | 12,824 |
| 1M, 30,000 | 998,200, 30,000 | 63 / 199 | 11 / 56 | 6.3 / 121 | 0 |
| | 806,367, 29,854 | 930 / inf | 1,827 / 3,883 | 4.8 / 922 | 2,923 |
| | 983,533, 30,000 | 190 / 1,024 | 33 / 586 | 26 / 375 | 1,931 |
| | 868,667, 30,000 | 408 / inf | 377 / 3,342 | 3.0 / 385 | 2,069 |
| The same, while the host withheld about 4 vCPUs | 962,767, 25,430 | 1,044 / inf | 532 / 1,483 | 218 / inf | 79,253 |
| 1.5M, 45,000, with 4 trainers and 8 partitions | 1.23M, 33,099 | 2,195 / inf | 2,916 / inf | 122 / inf | 173,511 |
| 2M, 60,000, likewise | 969,800, 30,028 | inf | 7,766 / inf | 2,687 / inf | 354,632 |

The highest rate that held in every undisturbed run is 500,000 events/s with 15,000 requests/s. Twice that held in one run of
four. In the two slowest, the `log` stage took 0.7 and 1.2 s. The likely cause is the one disk that the four storage nodes
share, to which absolute rows write three times the row bytes; the disk itself was not measured.

## Comparisons

The first comparison alternated the three 500,000 runs above, and the three with refusals at 1M, with the
[version of that time](single-machine.md#earlier-figures). At 1M events/s, the baseline's median scoring p99 was 385 ms against
75 ms. At 500,000, it had higher medians, but the lower freshness and acknowledgement p99 in two pairs of three. That result did
not recur against `8913874`, with longer warm-ups and timed intervals.

The tag has no `benchmarks/cases.sh`. To measure it, run the current script with `TUVALU` set to the `tuvalu` of its checkout.
