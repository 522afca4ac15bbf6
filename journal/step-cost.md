# Smaller steps, and more threads for a backlog

## The problem

Profiles of the peak on many machines (60 replicas, six trainers of eight cores, 12 shards) showed where training's time goes.

| Cost at 2M events/s | Measured | Limit |
|---|---|---|
| Applying a row, on each of 60 replicas | 130 ns, of which 73 wait for the page table and the row, and 17 are demotions | 52 to 59 ns, in a C loop with prefetch instructions over 5 GB on a loaded VM |
| All trainers | 9 to 12 cores, spread over some 20 stages, of which none has over 10% | |
| The busiest thread of one trainer | 0.59 cores, because it ran both owners while two shard threads were idle | 0.3 |
| A partition's throughput with pulls of 90 ms | Four batches in flight allow 360,000 events/s, and 39,000 with the production schema | |
| Delta logs and their checkpoints | About 60% of the storage nodes' writes | |

## Bytes

These are counted in one process, over the last quarter of 6.4M default events and of 800,000 production events, on 2M rows. The encodings are lossless, and the log loss kept all seven digits.

| Bytes per event | Default, before | After | Production, before | After | Change |
|---|--:|--:|--:|--:|---|
| Row column | 17.2 | 17.2 | 161.1 | 124.3 | Five objectives give a row 20 codes, which were padded to 32. |
| Optimizer column | 9.9 | 6.1 | 34.4 | 18.7 | The state's change in one varint, with a flag for a count of 1 |
| Swipes | 14.1 | 7.7 | 14.5 | 8.2 | The index of the user's update instead of her hash, and no empty tag |
| Demotions | 1.7 | 1.7 | 0.1 | 0.1 | |
| **Delta log** | 42.9 | **32.6** | 210.1 | **151.4** | |
| **To each replica** | 18.9 | 18.9 | 161.2 | **124.5** | |

They cost the training thread 2% with the default schema, and 5% with the production one. Those are medians of rounds that alternated between two class loaders in one JVM, on a
machine at a load of 100 to 300, where the quartiles were 10% apart from the median.

## Applying a row

One JVM applied uniform steps of 3,800 rows to 200M rows, and alternated the variants in every round. Figures are medians of the ratio per round; the first version took 163 ns on that loaded machine.

| Variant | Time | Kept |
|---|--:|---|
| **The page table's loads in a loop of their own** | 0.87 | Yes |
| Also the next block's page table entries in the loop that loads the rows | 0.84, and 0.82 in a second run | No: 3 to 5% for a second prefetching method |
| A row's two cache lines in separate loops | 0.91 | No |
| Only one of its lines | 1.08 | No |
| Loading 32 rows ahead, between groups of 16 updates | 1.01 | No |
| No prefetching | 1.17 | No |

In C, no prefetching was as fast as the staged loops, 74 against 84 ns. I expected the same in Java, but there an update has so many instructions that few misses overlap.

At twice the peak, demotions grew to a third of applying, because a large step read all of its records before it wrote the first. They now go in groups of 128. That gain was not measured.

## Threads

A copy stays on the thread that it first got, and a trainer had one shard thread per two cores. After placements had changed, or when owners and standbys alternate by shard, two owners shared one.
A trainer now has a thread per shard, up to two per core and [eight in all](#the-limit-of-eight-shard-threads).

A worker prepared and computed all batches on its own thread. While several are uncomputed, those stages now run on other threads, and up to eight batches are in flight. A worker without a backlog wakes no other thread.

## On one machine

All changes together, on a 32-core VM that ran nothing else, with three replicas, 10M rows and 30,000 requests/s. The builds alternated, every audit passed, and pairs are p50 / p99 in ms.
Each run had 25 s of warm-up and 10 s of measurement. The old build's runs happened to have more steal, which favors the new one's latencies.

| | Before | After |
|---|---|---|
| Steal over both loads, s | 58, 10, 20 | 4, 8, 1 |
| 1M events/s: cores of replicas | 6.1, 6.3, 6.2 | 5.4, 5.3, 5.2 |
| Cores of trainers | 6.4, 6.3, 6.9 | 6.7, 6.6, 6.2 |
| Freshness | 45 / 129, 18 / 139, 28 / 106 | 19 / 66, 19 / 51, 13 / 76 |
| 2M events/s on tmpfs: freshness p50 | 6,160, 2,245, 6,062 | 2,982, 5,472, 2,048 |
| Cores of trainers | 7.8, 9.3, 8.8 | 11.1, 10.3, 11.5 |

I expected the threads to remove the backlog at 2M events/s. They did not: a batch took twice as long to compute, on a machine with few idle cores. Some stages were also queued on
another worker's thread, which they now avoid. A second series compared that last change, after 35 s of warm-up and with the round's other changes.

| 2M events/s on tmpfs | Steal, s | Freshness | Cores of trainers |
|---|---|---|---|
| Stages on any model thread | 60, 15, 1 | 7,799 / 10,224; 3,621 / 4,948; 37 / 88 | 9.2, 10.6, 9.8 |
| **Only on threads without a worker** | 54, 10, 1 | 3,834 / 6,095; 41 / 205; 38 / 139 | 9.7, 9.8, 10.1 |

So the backlog follows the steal, and without it one machine holds this rate. The last change's own gain is within the noise. Why the backlog forms during the warm-up is still not shown; compilation and the
first touch of memory are the suspects. The threads' intended gain, with slow pulls and idle cores on many machines, was not measured.

## The limit of eight shard threads

With 16 shard threads, trainers took 0.6 cores more than before at 1M events/s, and their data threads woke twice as often. One build ran with three thread counts alternately, on two VMs, with 30 to 32 s of warm-up and 10 to 14 s of measurement.

| Shard threads | Cores of trainers: first VM; second VM | Wake-ups/s of data threads | Freshness p99, ms |
|--:|---|---|---|
| 16 | 6.4, 6.1, 6.5; 6.2, 6.7, 6.0 | 13,800 to 15,500 | 98, 47, 59; 78, 86, 57 |
| 9 | 6.4, 6.4, 6.2 | 13,600 to 14,600 | 43, 46, 36 |
| **8** | 5.6, 5.8, 5.7; 6.2, 5.8, 5.9 | 8,900 to 9,700 | 45, 44, 45; 104, 130, 66 |

Nine threads save nothing. So the gain probably arises because owners and standbys alternate by shard, which puts a trainer's eight owners on four of eight threads.
That may lower the highest rate of one machine. The limit was not compared at 2M events/s, where its one run had a freshness p50 of 9 s with little steal. Two of the runs above with 16 threads held that rate, on tmpfs and with half of the rows and requests.

The profile's other increase was a standby's decoding of swipes, at 2.7% of a trainer: it reads each user's key from an uncached row. A prototype that hashed all updated rows in prefetched blocks lowered that to 2.0%,
including cache misses that the updates would otherwise have. It was measured on another VM, and not kept.

## What gained nothing

| Attempt | Result |
|---|---|
| Huge pages for the heap; the parallel collector; no safepoints in loops; no bounds checks of vectors | 2.8 to 3.0 us per event in all seven processes, the two unchanged ones included. I had expected 10% from each. |
| Hashing a batch's keys in a loop of their own | 0.98 times the time with the default schema, 1.01 with the production one |
| Also counting events by feature, a faster search for absent rows, and bfloat16 tails as one vector | 0.96 and 1.01 |
| Half as many events in the dense network's sample of a small batch | 0.92, but the AUC fell by 0.007 |

So a trainer's CPU follows cache misses and branches, not instructions, and **its targets remain missed**: 1M events per CPU second in one process, and 20 us with the production schema.

## Not built

| Idea | Reason |
|---|---|
| One dense gradient for several batches | It is 4% of a default batch's bytes, and 9% of a production one's. The dense watermark would trail, and with it tokens and cuts. |
| 8-bit curvatures and bias gradients in pushes | A production event has 9.4 pushed rows of 58 bytes. This saves 10 of those bytes, or 7% of pulls and pushes, and changes every update. |
| 4-bit pulls of a history's untrained rows | They are 13 of an event's 22 pulled rows. It saves 9% of pulls and pushes, and changes the predictions from which the model learns. |
| A takeover that the standby requests after 50 to 100 ms | It would save about 0.12 s of a failed trainer's 0.5 to 0.6 s. But healthy VMs stall for 100 ms, and a false takeover costs 70 ms, a backlog, and up to 0.7 s at the [return](takeover-path.md#the-return-of-a-restarted-trainer). |

A stalled owner therefore still delays every batch, because a batch needs every shard's commit. Fewer shards lower the chance of that.
