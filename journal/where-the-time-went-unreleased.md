# Where the time went in the unreleased work

These tables come from [commit `252d8ca5`](unreleased-features.md), which also has the scripts and the entries that they name. The first table measures `5f1c16d4`.
The others measure builds of that work, whose changes this release lacks, and whose own commits are not in this repository.

## The questions for many machines

One machine cannot answer these, because its nodes share one disk and have no network between them.

1. Which stage sets freshness at the peak on 350 cores in three zones, and do its machines compute, send, write or wait?
2. What fails first at twice the peak, and when a zone is lost at the peak?
3. Does the production schema hold a quarter of the peak on 175 cores?

## Method

The build is `5f1c16d4`. The 348 server cores are 60 replicas and 6 ingest nodes of four cores, 6 trainers of eight, and 15 storage nodes and 3 coordinators of two, spread evenly over three zones,
with 12 shards, 12 partitions and 200M rows. The 36 generators have four cores each. Heaps were pre-touched: 2 GB on replicas, 3 GB on ingest nodes and generators, and 6 GB on trainers. `storage.write_cache` was 512 MiB.
These are VMs on shared hosts. A round trip takes at least 2 ms, and passes through a tunnel on the VM's own cores. *Steal* is the time for which the host withheld a core.

Each machine ran `scripts/benchmarks/sample_machine.py`, and `summarize_machines.py` reduced the timed interval. Each case is one run, and every audit passed. Times are in ms.

```sh
tuvalu bench --url ... --zone ZONE --rows 200000000 --event-rate 2000000 --score-rate 300000 --freshness-rate 72 --auc-rate 360 \
  --warmup-seconds 70 --seconds 90 --run-id peak --generator-count 36 --generator-index INDEX
```

## The first table: the peak

The limit of freshness is about **14 ms**: a round trip each for the pull and the commit (4), half of one for the push, three relay hops and the probe's answer (5), an fsync (1),
and the measured medians of computing, building and applying one tick's batch (4). It leaves out the tick, and assumes that no machine is late. A request's limit is a round trip and its work, **2.1 ms**.

| From the acknowledgement until | Typical batch | Slowest 1% | Times the limit |
|---|--:|--:|--:|
| The first replica has it | 86 | 320 | 6 |
| Half of the replicas | 102 | 350 | 7 |
| The last replica | **222** | **930** | 16 |

The report has no figure for 90% of the replicas. Taken singly, the fourth slowest replica of 60 had 114 and 424, so nearly all of the step from half to the last is the long tail of three machines.

A cell gives the median machine / the 90th percentile / the slowest machine.

| Phase | Typical | Slowest 1% | Waits for |
|---|---|---|---|
| Log, before the acknowledgement | 4.6 / 5.1 / 5.3 | 20 / 34 / 75 | Two fsyncs in two zones |
| Worker | 5.4 / 5.6 / 5.6 | 14 / 33 / 33 | The tick |
| Pull | 9.2 / 12 / 12 | 33 / 68 / 68 | The slowest trainer |
| Compute | 1.4 / 1.7 / 1.7 | 5.0 / 11 / 11 | |
| Push | 3.7 / 4.9 / 4.9 | 24 / 50 / 50 | The network, the owner's thread |
| Step | 9.5 / 19 / 19 | 49 / 128 / 128 | The other workers, the previous commit |
| Commit | 7.1 / 9.0 / 9.0 | 29 / 53 / 53 | Two fsyncs in two zones |
| Relay | 6.3 / 7.5 / 16 | 26 / 34 / 437 | Up to three hops |
| Apply | 0.7 / 0.8 / 0.9 | 6.3 / 8.7 / 20 | |
| A scoring request, inside its replica | 1.2 / 1.4 / 2.0 | 7.2 / 11 / 58 | |
| The same, at a generator | 8.9 / 19 / 32 | 43 / 181 / 420 | The client's batch, the network, the generator's own steal |

| The median machine, % of its cores | Computing in the JVM | Other busy time, mostly the network | Steal (the highest) | Idle | Sent, MB/s | Disk busy, % |
|---|--:|--:|--:|--:|--:|--:|
| Ingest node | 11 | 15 | 1 (9) | 72 | 50 | 0 |
| Trainer | 27 | 15 | 8 (47) | 42 | 142 | 0 |
| Storage node | 17 | 16 | 6 (33) | 56 | 36 | 26 |
| Replica | 36: 17 scoring, 16 applying | 16 | 8 (50) | 38 | 61 | 0 |
| Generator | 13 | 7 | 14 (57) | 68 | 45 | 0 |

Each column has its own median machine, so a row need not sum to 100.

- **Training mostly waits.** Only 4 of the 86 ms are computation. The phases' medians sum to 43, and the rest is the wait for the slowest of 13 shards.
- **The last replicas were slower machines.** Two of them answered last in all of the slowest 1% of the samples. They had 50% and 36% of steal, and the same work as the others or less.
  The failure detector had marked both as slow, but they count as healthy. One trainer had the highest p99 in all six of its phases.
- **The scoring tail is the generators'.** Over all of them the p99 is 107, which misses the bound of 50. The eight with the least steal had 23 to 43, and the seven with the most 113 to 420.
  Acknowledgements have the same tail in the same seconds, although other servers answer them.
- **Applying steps costs a replica as much as scoring,** 0.63 cores against 0.68. Over 60 replicas that is three times the CPU of all trainers.

## Beyond the peak

| Case | Result | Cause |
|---|---|---|
| Twice the peak, 40 s | Every event was accepted, but no freshness probe was answered within 30 s. 15% of the requests failed, and the median took 803. | Replicas were 89% busy. A read that overlaps a step scans that step's undo log. The applying thread has a low priority, so it is preempted in mid-step, and steps grow with the backlog. That scan grew from 5% of a replica to 28%. |
| A zone is cut off and killed at the peak, and returns 45 s later | Nothing was lost, and no request failed. The longest acknowledgement took 2,130. Freshness reached 4,751 at the loss, was under 1,500 after 13 s, and **reached 12,648 after the return**. It was over 5 s for 42 s. | Three trainers had all the work, and also sent the standbys' segments, at up to 514 MB/s in all. Pulls took 86. A worker has four batches of 8,192 events in flight, so that latency bounds its rate. |
| The production schema: 500,000 events/s and 75,000 requests/s on 174 cores, 50M rows | Freshness was 2,507 at p50 and rising, and 11% of the probes timed out. | Bytes. Per event, trainers exchange 1.4 kB, a replica receives 105 B, and storage nodes write 3.4 kB. The network took a third of the trainers' busy time. |

That last case had 30 replicas, 6 trainers and 3 ingest nodes of four cores, 6 storage nodes and 3 coordinators of two, 6 shards and 12 partitions.

## The second table: after the changes

The build is `3199cbe3`, with one write per entry, cheaper steps and more batches in flight, an index of the undo log, overload control and slower donors.
The layout is the same, with 30 generators. **The machines are others, and much quieter:** the median one had 1% of steal instead of 8%, partly because there were more spares to choose from.
So the shorter times are no measure of the changes. CPU time and bytes compare better.

| From the acknowledgement until | Typical batch | Slowest 1% | Times the limit |
|---|--:|--:|--:|
| The first replica has it | 39 | 101 | 2.8 |
| Half of the replicas | 46 | 110 | 3.3 |
| The replica at the 90th percentile, taken singly | 49 | 125 | 3.5 |
| The last replica | **71** | **236** | 5 |

| Phase | Typical | Slowest 1% |
|---|---|---|
| Log, before the acknowledgement | 4.6 / 4.7 / 5.1 | 14 / 14 / 17 |
| Worker | 5.1 / 5.3 / 5.5 | 10 / 11 / 12 |
| Pull | 4.7 / 5.0 / 5.3 | 14 / 18 / 22 |
| Compute | 1.5 / 1.6 / 1.6 | 4.6 / 4.8 / 5.8 |
| Push | 1.7 / 1.9 / 2.0 | 6.9 / 8.0 / 14 |
| Step | 6.3 / 6.4 / 8.1 | 23 / 24 / 34 |
| Commit | 4.7 / 4.7 / 5.3 | 13 / 13 / 19 |
| Relay | 4.8 / 5.3 / 6.3 | 14 / 17 / 24 |
| Apply | 0.5 / 0.5 / 0.7 | 3.0 / 3.9 / 5.1 |
| A scoring request, inside its replica | 1.3 / 1.5 / 1.7 | 5.7 / 7.2 / 9.5 |
| The same, at a generator | 7.7 / 8.1 / 8.5 | 18 / 20 / 110 |

| The median machine, % of its cores | Computing in the JVM | Other busy time | Steal (the highest) | Idle | Sent, MB/s | Disk busy, % |
|---|--:|--:|--:|--:|--:|--:|
| Ingest node | 14 | 18 | 3 (9) | 65 | 49 | 0 |
| Trainer | 26 | 15 | 1 (3) | 57 | 107 | 0 |
| Storage node | 19 | 20 | 2 (11) | 60 | 29 | 21 |
| Replica | 36: 17 scoring, 16 applying | 19 | 1 (22) | 43 | 62 | 0 |
| Generator | 13 | 5 | 1 (14) | 80 | 54 | 0 |

The last replica was again a slower machine, with 19% of steal. A storage node writes 36 MB/s instead of 83. **A replica's CPU time and its 38 MB/s of steps did not fall**, although applying a row had become 13% faster in isolation.
Steps were more frequent here, which merges fewer updates of one row; I did not test whether that explains it.

| Case | Result |
|---|---|
| Twice the peak | Every event was accepted and no request failed, with a p50 of 31 and a p99 of **129**. Half of the replicas were **14 s** behind at p50, and 84% of the probes failed. The undo log took 6% of a replica instead of 28%. |
| The zone's loss and return | Nothing was lost. The longest acknowledgement took 1,843, and freshness reached 3,523 during the outage and 1,516 after the return. Scoring had a p99 of 40, and **87** in the worst 10 s. 828 of 45M requests were refused, all within 2 s. |

A trainer now sends segments at a quarter of the default rate while its workers have a backlog. That change, the eight batches in flight and the quieter machines were not measured apart.

## What stands in the way

- **Twice the peak: the replicas' cores.** At the peak a replica's machine is 55% busy: 0.69 cores for scoring, 0.62 for steps, 0.14 for the rest of the JVM and 0.77 for the network. Twice that is 4.4 cores of 4.
  A saturated VM also loses 9% to steal, on every machine alike. So a replica must become a fifth cheaper to keep up, and a third to keep the latency bounds.
  The largest terms are page walks for rows and buckets, and the bytes of steps, which each replica receives and on average also relays once.
- **Freshness at the peak: waiting, then one machine.** The typical batch spends 5 ms on the tick and 6 on the other workers, and then waits for the slowest of 13 shards. The tail beyond 125 is a single replica's host.
- **A request's 7.7 ms** are 1.3 in the replica, and the rest in the round trip and in batches that save CPU on both sides.
- **The production schema** was not run again. Its pulls and pushes are unchanged.

## The questions for the release's runs

1. Does a longer tick let a replica of four cores keep up at twice the peak, and where does a saturated one spend its time? Twelve replicas, each with the load of one of 60, answer that.
2. Do 350 cores hold the peak for 10 minutes, with checkpoints and with `log.retention` on disks that are too small for it? What is the network's floor on the same machines?
3. Does the production schema hold a quarter of the peak on 175 cores, now that steps and storage writes are smaller?
4. Does one shard of the plan for 20 billion rows keep up on its own disks, through checkpoints, expiry and a rebuilt machine?

The hosts were busier than in the second table. Spare machines with the most steal in a short test were left out, but that test predicted the steal under load badly:
a generator with 10% in it had 61% in a run. Each case is one run, and every audit that finished passed.

### A longer tick does not help

The build is `327c9882`, on 12 replicas and 15 generators, with the other roles as before.

| Twice the peak, 40 s | Freshness p50 / p99 | Scoring p50 / p99 | Median replica: busy, steal |
|---|---|---|---|
| A tick of 10 ms | 3,949 / 10,420 | 15 / 363 | 82%, 4% |
| 40 ms, on restarted trainers | 67% of the probes failed | 38 / 5% failed | 85%, 10% |

I expected larger steps to merge more updates. But a backlog had already made the steps large: an owner waited 54 ms for each with the short tick. The second run also had more steal, so it shows no harm either.
The changes that followed from the replicas' profile are in `replica-cpu.md`. All six trainers were killed between the runs, and the cluster was current again after 143 s.

### One thread computed every backlog

With the production schema, the busiest thread of three trainers took 85 to 97% of a core, while their other model threads took 15 to 18%. A backlog's stages went only to threads without a worker.
After two trainers were marked as slow, the others had three workers on four model threads, which left one thread for all stages. Stages now wait in one queue, and each model thread takes one at a time.

| 500,000 events/s, 75,000 requests/s, 174 cores | Accepted events/s | Freshness p50 / p99 | Failed probes | Busiest model thread, cores | Trainers' steal, median / highest |
|---|--:|---|--:|--:|---|
| Before | 484,000 | 15,860 / failed | 11% | 0.97 | 14% / 36% |
| The queue, on the same trainers | 500,000 | 9,306 / 24,642 | 0 | 0.49 | 23% / 40% |
| The queue, on other machines, for 90 s | 500,000 | 3,949 / 17,564 | 0.05% | | 7% / 32% |

The thread is no longer the limit, but **the cluster still falls behind**. The median trainer is 47% busy. The two with the most steal take 93 ms per step and up to 1.3 s for a push, and every batch needs their shards.
The 21 replicas are 79% busy, 1.5 of their cores for scoring, so they have no margin either.

### The third table: ten minutes at the peak

The build is `addc1c9c`, with 18 storage nodes and 354 cores.

| From the acknowledgement until | Typical batch | Slowest 1% | Typical, times the limit of 14 |
|---|--:|--:|--:|
| The first replica has it | 83 | 19,399 | 6 |
| Half of the replicas | 100 | 19,530 | 7 |
| The replica at the 90th percentile, taken singly | 126 | 19,661 | 9 |
| The last replica | **457** | **20,316** | 33 |

| Phase | Typical | Slowest 1% |
|---|---|---|
| Log, before the acknowledgement | 4.8 / 4.9 / 457 | 25 / 49 / 2,380 |
| Worker | 8.0 / 8.3 / 9.6 | 2,310 / 2,330 / 2,330 |
| Pull | 8.6 / 9.5 / 10 | 132 / 140 / 397 |
| Compute | 1.3 / 1.5 / 1.8 | 7.9 / 12 / 21 |
| Push | 2.4 / 3.0 / 5.8 | 33 / 489 / 2,020 |
| Step | 8.6 / 11 / 18 | 82 / 237 / 436 |
| Commit | 5.3 / 5.9 / 6.7 | 26 / 66 / 105 |
| Relay | 6.0 / 7.6 / 15 | 31 / 126 / 4,860 |
| Apply | 0.6 / 0.8 / 0.9 | 6.9 / 14 / 32 |
| A scoring request, inside its replica | 1.1 / 1.5 / 1.9 | 6.5 / 11 / 32 |

| The median machine, % of its cores | Computing in the JVM | Other busy time | Steal (the highest) | Idle | Disk busy, % |
|---|--:|--:|--:|--:|--:|
| Ingest node | 13 | 17 | 6 (46) | 62 | 0 |
| Trainer | 27 | 12 | 6 (28) | 53 | 0 |
| Storage node | 14 | 19 | 8 (37) | 56 | 21 |
| Replica | 38: 16 scoring, 18 applying | 17 | 6 (49) | 39 | 0 |
| Generator | 15 | 8 | 13 (36) | 61 | 0 |

- **The tail is slower machines.** Freshness exceeded 5 s in 177 of the 600 seconds, nearly all in one stretch. In it one trainer had 54% of steal, and took 237 ms per step and 758 per push, against 11 and 6 on the median one.
  It was marked as slow, and still owned shards. A second trainer was marked too; I suppose that this one had their standbys, but did not check.
- **One ingest node** with 46% of steal took 457 per append at the median, for the few partitions that it got between its markings.
- **The machines could not have met the bounds.** A C program that sends the same scoring and relay traffic ran three times for 13 s. Its scoring p99 was 102, 78 and 86, and its relay reached the last replica at p50 / p99 of 2,227 / 3,764, 1,956 / 2,324 and 351 / 1,090.
- **A replica is no cheaper on these machines:** 1.50 cores in the JVM, against 1.44 in the second table. So I did not repeat twice the peak, nor the zone's loss.

The earlier tables' sent bytes are doubtful for machines that receive more than they send: the sampler could choose the loopback interface, which carries the tunnel's received traffic. It now skips that interface.

### Disks

The ten minutes and the preload filled 314 of 432 GB, and no batch was refused. The run with 12 replicas had 360 GB. After twice the peak, twice, and then seven minutes of the peak, it **refused batches** with about 100 GB free,
and had a backlog then. I erased it before I had measured what the disks held, so I do not know whether retention had yielded completely.
Short of space, owners write checkpoints earlier, and compaction copies them: a storage node's writes rose from 35 to between 70 and 100 MB/s. Compaction also leaves a file until half of it is dead. The sizing therefore doubles the live data.
