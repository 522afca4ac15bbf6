# Fewer bytes between trainers

## Problem

At the peak, each of 15 trainers sends 74 MB/s through a tunnel that costs as much CPU as the process. A worker's batch has
1,333 events. With the benchmark's traffic on 200M rows it names 2.59 distinct rows per event (2.48 on 20M rows, 2.80 with uniform
popularity), and 94% of them have one event. Pulls and pushes took 279 bytes per event, which is half of the 74 MB/s: 114 to
pull rows, 140 to push them, 16 for the skip record and 10 for the dense network.

## Options, counted on 300 such batches

| Option | Bytes per row | Saved per event | Decision |
|---|---|--:|---|
| Gradients of 8 bits, and an event count of one byte | Push 54 to 38 | 41 (15%) | Not built, because 4 bits suffice |
| **Gradients of 4 bits, and that count** | Push 54 to 30 | 62 (22%) | Kept |
| **Pulled embeddings of 8 bits** | Pull 44 to 29 | 39 (14%) | Kept |
| No key in the push | 9 fewer | 23 (8%) | Not built. A standby may have served the pull, and a push is resent to a new owner, so it needs state per pull and a second format. |
| Reusing the rows of the previous tick's pull | 4.6% fewer pulled rows | 5 (2%) | Not built. A batch already pulls a hot row once, and those rows tolerate delay least. |
| No hedged pulls | At most 11% fewer pulls | 14 (5%) | Not built. It would also save about 5% of the packets, so a longer delay is worth a trial on a cluster. |

The two kept options leave 178 bytes per event. Both work on blocks of 16 values, so a dimension below 16 gains only the count's 2 bytes.

## Quality

AUC / log loss from `tuvalu evaluate` and `QualityBenchmark steps`, with the arguments in `docs/model.md`.

| Variant | KuaiRand | 20,000 rows | 2M rows, 0-5 s | 10-15 s | 20M rows, 6-12 s |
|---|---|---|---|---|---|
| Before | 0.6981 / 0.5743 | 0.7741 / 0.5452 | 0.7132 / 0.5850 | 0.7818 / 0.5317 | 0.7046 / 0.5949 |
| 1. Push with 15 levels, one of them 0 | 0.6949 / 0.5768 | 0.7692 / 0.5498 | 0.7128 / 0.5853 | 0.7814 / 0.5321 | 0.7043 / 0.5951 |
| 2. Push with 16 levels, none of them 0 | 0.6980 / 0.5744 | 0.7744 / 0.5449 | 0.7129 / 0.5852 | 0.7818 / 0.5317 | 0.7045 / 0.5950 |
| 3. As 2, and the pull with 8 bits | 0.6981 / 0.5742 | 0.7744 / 0.5449 | 0.7130 / 0.5851 | 0.7818 / 0.5318 | 0.7045 / 0.5950 |
| 4. As 3, rounded to the nearest level | 0.6981 / 0.5743 | 0.7744 / 0.5448 | 0.7128 / 0.5852 | 0.7817 / 0.5318 | 0.7043 / 0.5951 |
| **5. As 3, with the block's maximum in the dither** | 0.6980 / 0.5743 | 0.7743 / 0.5449 | 0.7129 / 0.5852 | 0.7817 / 0.5318 | 0.7047 / 0.5948 |

The guess that any unbiased rounding is harmless was wrong: variant 1 lost up to 0.005. It produces exact zeros, and `int2` moves a
weight down when its update is 0. In variants 2 and 3 the dither was a hash of the value alone, so a 0 always rounded up, which
`Int4GradientsTest` found.

Failed trials of 4,000 in the four cases of `ThreeSkipsTest` with 20 seeds were 0, 8, 1 and 30 before; 0, 5, 2 and 34 with variant 3; and
0, 6, 3 and 28 with variant 5. The default seed of the last case is at its limit of 4 failures, before and now. Variants 2, 3 and 4
had 3, 5 and 2, so any change of rounding can fail it.

## CPU

Neither change has a measurable effect on the process's CPU over loopback. The gain must come from the tunnel, and was not measured here.

| | Before | Push only | Pull only | Both |
|---|---|---|---|---|
| Trainer CPU per event, us | 6.8-7.9 | 7.6-8.1 | 7.2-7.7 | 7.5-8.0 |
| Bytes sent per event, two trainers | 141-176 | 130-148 | 143-154 | 125-126 |
| The same, three overloaded trainers | 195-213 | 164-178 | 172-185 | 140-148 |
| `TrainingBenchmark 1000000 3000000 2000000`, third round of two processes, events per CPU second | 455,000, 485,000 | 482,000, 515,000 | | 478,000, 491,000 |

The clusters ran on 8 cores of a busy machine at 133,000 events/s per trainer, and switched the encodings every 3 to 5 s, three or four
times. Their bytes include steps, and exclude what a trainer sends to itself. The six benchmark processes shared those cores.
With two such processes, the last two rounds gave 576,000 and 565,000 before, and 600,000 and 634,000 with both changes. The target is 1,000,000.

## On separate machines

The encodings were switched every 6 s at 2M events/s, with 200M rows, 15 trainers and 8 replicas.

| Variant | Freshness p50 of each period, ms | p99 | Busy cores of a trainer |
|---|---|---|--:|
| 16-bit gradients and rows | 55, 51, 47, 55 | 112, 90, 90, 112 | 1.9 |
| **4-bit gradients and 8-bit rows** | 59, 63, 47, 47, 51 | 97, 112, 78, 73, 84 | 1.9 |
| The same, hedging a pull after two ticks | 55, 51, 51, 51, 55 | 97, 97, 112, 97, 84 | 1.9 |

Neither latency nor CPU changes beyond the noise, because this network charges for packets and hardly for bytes. The narrow encodings stay for their
bandwidth, which is what a network with packets of 1,500 bytes charges for. The later hedge was not kept.
