# The account of a process's memory

## Problem

[The kernel killed every replica](bugs/full-model-killed-every-replica.md) although each was within `table.max_memory`, and 0.9 GB of a replica's machine were unexplained.

## The parts

One machine ran a node of each role in a memory cgroup, with default flags: the replica in 4 GiB and the trainer in 6 GiB. The load had 32M preloaded rows, 300,000 events/s and 80,000 new IDs/s.
The machine was overloaded by other work, so only the sizes mean something.

| MiB, with 2M to 5M dormant rows | Replica | Trainer |
|---|--:|--:|
| Heap, which ZGC commits in full under load | 820 | 1,844 |
| Tables | 1,880 | 2,623 |
| Skip records | 15 | 700 |
| Unused parts of slabs | 137 | 133; up to 275 while the tables grew |
| Direct buffers | 49 | 61 |
| Other memory of the process | 230 | 230 to 370 |
| The kernel's, within the cgroup | 17 | 24 |

Native memory tracking attributes 210 MiB of the trainer's other memory to the JVM: 65 to the collector, 54 to metaspace, 39 to code. So the C library's arenas hold little, and I left them alone.
The parts outside tables and heap add up to 450 MiB on a replica. [A virtual machine's system](memory-limit.md#the-reserve-was-too-small) takes another 350 MB, which leaves about 0.1 of the 0.9 GB unexplained.

## Options

| Option | Verdict |
|---|---|
| A larger reserve | Not built. It lowers `table.max_memory`, so a full cluster would discard copies or evict rows at its upgrade. No constant covers other processes. |
| A lower soft limit of the heap while memory is short | Not built. ZGC exceeds it under overload, and returns memory only after minutes. |
| Returning the gaps of slabs to the kernel | Not built. Blocks have kilobytes, and a huge page is freed only as a whole. |
| **Measure what is available, and let the elastic parts yield** | Chosen. |

Four times a second, a trainer or replica reads the available memory of its machine and of each cgroup above it. Its *surplus* is the least of those, less 3%, the part of the heap that is not committed yet, and 256 MiB.
Each new slab lowers the surplus at once.

1. **The cache** takes at most the surplus. Its stripes double when they are three quarters full, and are halved one at a time. They keep their entries; the earlier cache was emptied by each resize, which is why it had started large.
2. **Skip records** yield once the surplus is negative without the cache. Rows and records then stop growing in total. The owners shrink their largest maps, and rows take the freed blocks. Pressure from another process only stops the records' growth, because an eviction returns nothing to the kernel.
3. **Rows** never yield. The row capacity keeps them within 90% of `table.max_memory`.

My first eviction shrank no map under load. It went down exactly to the size at which a map shrinks, but a step writes its new users before its removals.

## Results

| Least available memory, MiB | Before | After |
|---|--:|--:|
| Trainer, of 6,144 | Killed at the first demotion | 315 |
| Replica, of 4,096 | 589, with a cache of 371 for 7 MB of files | 584, with a cache of 349 for 260 MB of files |
| Ingest node, of 4,096 | | 1,742 |
| Storage node, of 4,096 | | 3,607 |

## What remains

A replica cannot refuse the demotions that trainers commit. At one per ten rows they would take about 7% of its tables' size, which the row capacity's spare tenth covers.

## On many machines

One machine cannot answer whether replicas of 16 GiB, whose kernel and network tunnel also take memory, keep 3% free for ten minutes after their first demotion, and whether one of them comes back after a kill.
The smallest cluster that showed the bug has 94 cores.

Commit `21afbd60` ran with default flags on 3 coordinators and 12 storage nodes of two cores, and 2 ingest nodes, 8 trainers, 3 replicas and 3 generators of four, once. The load was 198M rows and 1M events/s,
with 25,000 new IDs/s and 12,000 requests/s for 360 s, and then 8,333 and 15,000 for 500 s. It ended 11 minutes after the first demotion. Both audits passed, and the kernel killed no process. That commit's skip records still had 136 bytes.

| Least available memory, MiB | Of | Result |
|---|--:|--:|
| Replica | 16,062 | 725, or 4.5% |
| Trainer | 16,062 | 4,912 |
| Ingest node | 16,062 | 7,957 |
| Storage node | 8,010 | 6,731 |

A replica's cache grew to about 800 MiB, and then shrank to 517 as its skip records grew to 235 and its other memory to 610. One replica was killed 6 minutes after the first demotion, and loaded the model again under the load.

**The latency bounds did not hold.** For 40 s from the first demotion, freshness exceeded 5 s, and on the replica with the most steal 30 s; 2,132 requests failed. While two replicas served all requests and donated the model,
11% of the second run's requests were refused, and freshness probes failed for 280 s. `5f1c16d4` never got that far, so there is no comparison for the second part. Its first demotion had a freshness of up to 10 s.
