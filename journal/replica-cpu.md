# A replica's CPU time at twice the peak

## Problem

At twice the peak, a replica needs about [4.4 of its 4 cores](where-the-time-goes.md#what-stands-in-the-way). Two replicas with 200M rows and 10,000 requests/s each
were profiled for 12 s. Their JVMs took 2.7 cores:

| Part | % of the JVM |
|---|--:|
| Reading rows: buckets, page tables, rows | 22 |
| **Correcting those rows from the undo log** | **8** |
| The model and the response | 9 |
| Keys, demotions, calls | 14 |
| Applying rows, half of it waiting for memory | 24 |
| Applying demotions | 7 |
| **The garbage collector** | **5** |
| Receiving and relaying steps, and the rest | 11 |

The network takes about 0.9 cores more, mostly per packet.

## Result

**The changes below save an estimated 0.2 to 0.3 cores, where 0.9 are needed.** None was measured by itself on many machines. The machine for these figures
had a load of 80 to 290 on 32 cores.

| Change | Measured | Before | After |
|---|---|--:|--:|
| A binary search in place of the undo index | Thread CPU per read of a request's rows, us | 61.9 | 55.4 |
| `objective_weights` is read once per request, not per candidate | Share of a replica's allocated bytes that were its empty maps | 47% | 3% |
| Delayed TCP acknowledgements on streams | Acknowledgements per message of 30 kB; of 58 kB; of 115 kB | 1.00; 1.01; 1.07 | 0.51; 0.66; 1.03 |

### The binary search

[The index](reads-during-steps.md) has each of four threads hash each entry of each step that it overlaps with, and at this load some step is nearly always in progress. But a step's updates are
sorted by position, and the reader has just found its rows' positions. So the log also stores positions, and the reader searches them for its 32 keys of that shard. The index
remains for a read that overlaps with insertions, removals or two steps.

A variant of `PeakTableBenchmark` had 90M rows, 12 shards, 4M events/s on two writers, and 10,000 requests/s on four readers. The builds alternated for 24 rounds under separate class loaders of one JVM.
The median ratio per round was 0.91 for a read (quartiles 0.88 and 0.94), and 1.00 for applying a row. That is 6.5 us per request, where the profile had attributed 21 us to the undo log.

### The empty maps

Protobuf's getter of an absent map field allocates three objects in each call. The loop that demotes candidates called it for each one, which was 64 of a replica's 136 MB/s at 8,000 requests/s.
The second profile had the same offered load, but its replica was starved and served only 3,100 requests/s.
The collector's time was not measured afterwards, and part of it is the copying of retained steps, which stays.

### Acknowledgements

Linux delays acknowledgements only on a connection that sends responses, so each step had its own. The follower now clears `TCP_QUICKACK` after each read. By arithmetic, that saves a replica
1,200 packets/s at the peak and 850 at twice the peak, or 0.05 to 0.07 cores. It saves nothing once steps fill two packets.

The figures are from plain sockets with BBR and a message every 10 ms, through a TUN device with an MTU of 60,000 and 1 ms of delay each way. I feared that BBR would
estimate a lower rate and pace the steps. In two runs of 2,500 messages, the p50 and p99 in ms were:

| Message | Immediate | Delayed |
|---|---|---|
| 30 kB | 1.4 / 4.7, 1.4 / 6.7 | 1.4 / 5.1, 1.4 / 6.8 |
| 58 kB | 1.5 / 4.7, 1.5 / 7.6 | 1.5 / 5.0, 1.5 / 6.7 |
| 115 kB | 1.5 / 5.1, 1.6 / 7.6 | 1.8 / 6.0, 1.6 / 7.2 |

## What gained nothing

The page tables were moved from the heap to huge pages, because their loads are 4% of the JVM. In the run above, a read took 55.5 us instead of 55.4, and applying a row 84.8 ns
instead of 84.6. I had blamed the TLB. The change was removed.

## Not built

| Idea | Reason |
|---|---|
| Several shards' steps in one write | The shards' trees differ, so two replicas share few shards, and at twice the peak one step fills a packet. A follower with a backlog already gets many steps per message. |
| Fewer credit messages | There is one per 512 KiB, or per nine steps, and it carries an acknowledgement. |
| Scoring batches of 40 instead of 20 | About 0.07 cores by arithmetic, for 3 ms more in each call |
| Fewer hedges | At most 0.08 cores. The scoring tail misses its bound in the same runs, and one machine cannot show what hedges do for it. |
| A cache of the hot keys' addresses | By the keys' skew, one that fits in the L2 cache finds about 30% of them, and those have the buckets that are cached already. |

What remains is mostly cache misses on rows and buckets, and the packets of steps.
