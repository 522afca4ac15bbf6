# Performance per core

Runs before release 0.2.0. [Performance](../docs/performance.md) has the current figures.

The table, training and a replica's process, each beside a peer that the same script installs and measures. The machine is a
VM with 32 AMD EPYC cores (AVX-512), Temurin 25 and ZGC. Its host is shared: the same code can run nearly twice as fast in one
minute as in the next, so compare only figures that were measured together.

| Work | Tuvalu | Peer | Target | Met |
|---|---|---|---|---|
| [Lookup](#table), ns per row | 81 | libcuckoo: 214 | 2.5 times as fast | Narrowly: 2.7 |
| [Update](#table), ns per row | 60 | libcuckoo: 215 | 2.5 times as fast | Yes: 3.6 |
| [Training](#training), events per CPU second | 686,000 | Vowpal Wabbit: 154,000 | 1,000,000 | **No** |
| [Requests](#a-replicas-process) of 200 candidates per CPU second | 5,000; 7,100 with Zipf keys on a busy replica | Valkey, without scoring: 3,100 | 15,000 | **No** |
| [Applying deltas](#a-replicas-process), CPU seconds per million rows | 0.23 | Valkey: 1.56 | 0.1 | **No** |
| [Catch-up](#a-replicas-process) under writes, rows/s | 8.1M | Valkey: 0.82M | 7M | Yes, without the donor's rate limit and the JVM's start |

## Table

`scripts/benchmarks/peers/libcuckoo.sh`: 50M rows, uniform keys, reads of 401 keys and steps of 7,000 rows. libcuckoo is presized and
holds the same 16-bit rows. Both use one core and transparent huge pages, and they ran alternately while two other benchmarks
used other cores. A figure is the median and range of nine rounds in three processes.

| ns per row | Tuvalu | libcuckoo |
|---|---|---|
| Lookup | 81 (73-106) | 214 (181-299) |
| Update on a replica, with checksum, decoding and undo log | 60 (53-68) | 215 (170-233) |
| Update on the owner | 53 (47-59) | |
| Encode an update, with its lookup and without an optimizer | 207 (188-230) | |
| Export a segment | 11 (9-17) | |
| Import a segment, into memory that was touched before | 29 (27-39) | |
| Bytes per row, replica and trainer; the targets are 56 and 72 | 51.5, 71.9 | 67.2 |

`scripts/benchmarks/run.sh LargeShardCheck` grows one shard to 800M rows (39.8 GB) in 294 s and reads every row back.

The lookup's margin is smaller than the variation between hosts: on another VM, libcuckoo took 168 ns and the ratio was 2.2.

### With the peak's keys

`scripts/benchmarks/run.sh PeakTableBenchmark`: 200M rows in 16 shards, the peak's skew, a step of about 3,000 rows per shard every
10 ms, and 5,000 requests/s on a second thread. The caches are cold at each step, as on a replica. Median and range of three
processes on an otherwise idle VM:

| Per row | |
|---|---|
| Update on a replica, CPU ns | 69 (63-76) |
| Lookup, CPU ns | 105 (91-109) |
| Encode an update, with its lookup and without an optimizer, CPU ns | 215 (213-226) |
| Update on the owner, CPU ns | 73 (72-76) |
| Bytes in a step | 7.85 |
| Bytes of table memory, replica and trainer | 51.1, 70.4; with the allocator's free gaps 52.3, 71.5 |

A table that fits in memory is as fast as it was before [dormant rows could move to disk](scorer-cpu.md#the-tiered-table-in-memory),
within a measurement error of about 5%.

### Roofline

`scripts/benchmarks/memory-roofline.c` reads random cache lines in 2 GB of huge pages. These figures are from the same kind of VM
under load:

| Access | Cost |
|---|---|
| One load at a time | 410 ns |
| Batches of 16 | 47 ns a line |
| Batches of 256 | 21 ns a line, so about 19 misses overlap; 41 ns for two adjacent lines |
| First touch of memory | 0.27 GB/s: 190 ns for a replica's new row, 260 ns for a trainer's |

At 200M rows the page walk dominates: in 8.8 GB, a batched load takes 31 ns, or 75 ns without huge pages, and a row's second
line adds about 5 ns. So an update needs 43 ns for its row and 13 ns of instructions, and a lookup 70 ns for its bucket and
row. Java has no prefetch instruction, so arithmetic adds to these waits instead of overlapping them.

## Training

3M events over 1M rows, from an empty model, after compilation. Tuvalu's figure includes the dense network, the gradient and
step encodings and the table. The event rate sets the size of a step, and larger steps share more rows.

| Events per CPU second: median (range) | | Command |
|---|---|---|
| Tuvalu, steps of 2M events/s, the last five of eight rounds in three processes | 686,000 (562,000-735,000) | `scripts/benchmarks/run.sh TrainingBenchmark 1000000 3000000 2000000` |
| Release 0.1.0 on another VM | 691,000 (690,000-750,000) | The same, with `benchmarks/run.sh` |
| Tuvalu, steps of 200,000 events/s, three rounds | 536,000 (428,000-630,000) | `scripts/benchmarks/peers/vowpal-wabbit.sh 1000000 3000000` |
| Vowpal Wabbit 9.10 `--lrq uc16`, three runs | 154,000 (130,000-156,000) | The same |

Version 0.2.0 is slower than 0.1.0, and reaches a log loss of 0.612 instead of 0.625. The last two rows, which ran beside the table's
benchmark, and the profile predate release 0.1.0 (`66661e8`). The target of 1,000,000 is missed because the cost is spread evenly:

| Stage | Share of the time |
|---|--:|
| Forward and backward pass; a third of this is matrix products | 32% |
| Optimizer, rounding and encoding of the step, with its lookups | 24% |
| Applying the step, with the insertion of new rows | 13% |
| Encoding the gradients, and summing them at the owner | 13% |
| Reading the rows | 9% |
| Finding a batch's distinct keys | 6% |

## Lists and objectives

Medians and ranges of three runs on a 32-core AMD EPYC virtual machine, with the three schemas side by side on four cores each.
Training is `TrainingBenchmark 1000000 1000000 2000000`, extended to eight rounds, of which the last five count. Scoring is
`jmh ModelBenchmark.score`, which has no lookups; a history adds 20 to a request's 601.

| Schema | `_JAVA_OPTIONS` of `scripts/benchmarks/run.sh` | Trained events per CPU second | Scoring 200 candidates, us |
|---|---|---|---|
| Default | | 524,000 (402,000-658,000) | 28 (25-29) |
| A history of 20 clips | `-Dconfig.resource=history.conf` | 161,000 (138,000-170,000) | 27 (26-34) |
| Three objectives | `-Dconfig.resource=objectives.conf` | 369,000 (326,000-461,000) | 46 (46-51) |

With the history, an event changes up to 24 rows instead of 4, and every replica applies those updates. With three objectives, a
row has 4 more bytes and its updates use `int4`.

## A replica's process

`scripts/benchmarks/peers/valkey.sh`: 20M rows on a local cluster with two replicas, and Valkey 9.1.0 with 34-byte values. CPU time is
that of the whole process. Valkey's figures and the requests are from one run, and ranges from three measurements in that run.

| Work | Tuvalu | Valkey |
|---|---|---|
| Requests per CPU second, uniform keys; for Valkey, `MGET` of 401 keys | 4,970; 5,130 with Zipf keys | 3,080 |
| CPU seconds per million applied rows, at 1M events/s | 0.22-0.25 | 1.56 |
| Catch-up in rows/s, from the first request for data until the replica serves | 8.0M-8.2M | 0.82M |
| The same, from the command that launches the JVM | 2.3M-2.4M | |

**Requests** were measured at 6,000/s per replica, below saturation, so they include the cost of waking a thread for each
request and of the replica's background work. `scripts/benchmarks/scoring-cost.sh` loads one replica, three runs each:

| Load | Requests per CPU second: median (range) |
|---|---|
| Uniform keys, 6,000/s | 5,110 (4,920-6,090) |
| Zipf keys, 12,000/s | 7,140 (7,080-7,310) |
| Overloaded at 20,000/s | 8,920 (6,910-9,450) |

The operating system's kernel takes 28% of that time, the table 23%, Netty 17%, the model 11% and grpc-java 6%.

**Batched requests** miss their target of 90 us. On a scorer with 50M rows that applies steps and serves 4,000 requests/s, the I/O threads
take 178 us (176-190) per request in calls of four, and 149 us (148-156) in calls of eight, which a [busy client](../docs/client.md#batched-scoring) sends.
These are three intervals of one process on a loaded machine. In calls of four, the table takes 38% of that time, the call 31% and the model 12%.

**Applying** misses its target outside the table, which takes about 0.07 s. A step of about 1,400 rows costs one request and
three thread wake-ups, and the replica also relays steps to its peer. A longer `trainer.step_interval` spreads that cost over
more rows, and adds to freshness.

**Catch-up** takes 2.5 s, under 1M events/s. Before it, the command, the JVM's start, the warm-up and joining the cluster take
6 s at any model size. Valkey's figure also starts from a running process, but its load uses one thread, and Tuvalu's up to
eight. The script lifts `catch_up.donor_rate`, whose default limits one donor to 6.1M rows/s.

## Scoring kernel

Scoring 200 candidates without their lookups takes 11 to 16 us of CPU time in a plain loop on a loaded machine;
`scripts/benchmarks/run.sh jmh ModelBenchmark` times the same call. Its 307,200 multiply-adds need 9,600 cycles with two 512-bit units,
or 3.7 us at 2.6 GHz. The rest is mostly passes over the block that load and store more than they compute.

These figures hold once the JIT has compiled the vector code. A trainer or replica therefore runs synthetic work for up to
`node.max_warm_up` at its start.

[journal/kernel-speed.md](kernel-speed.md), [journal/scoring-path.md](scoring-path.md),
[journal/scorer-cpu.md](scorer-cpu.md) and
[journal/warm-up.md](warm-up.md) record the changes.
