# A scorer's CPU time at 4,000 requests a second

## Problem

At 1 billion rows, scorers used 2.7 of their 4 cores. A request took 176 us on a large table, against a target of 90, and an applied
row 125 ns, against 100. **Both targets are still missed.** A request now takes about 150 us, and applying is unchanged.

## Method

Two scorers with 50M rows in 24 shards ran side by side, on three cores each, and received the same 4,000 requests a second over
eight connections. The other cores of the VM were at a load of 50 to 100, so the trainers fell behind their 1M events/s and the
rate of steps varied. Figures are CPU time of the I/O threads in intervals of 4 or 5 s, and compare only within a row.
Stages are from async-profiler, which itself adds up to a quarter.

## Roofline and profile

`memory-roofline.c` took 440 ns for a dependent load, and in batches of 256, 40 ns for a line and 56 ns for two adjacent ones.
The buckets and rows of 400 distinct keys therefore need up to 38 us, and the multiply-adds 4 us. With four requests per call:

| Stage | us |
|---|--:|
| The call: system calls, Netty, gRPC and serializing the response | 57 |
| The misses of buckets and rows | 37 |
| The model | 22 |
| Probing, verifying, copying and the undo log | 19 |
| The misses of index descriptors and page tables | 15 |
| Validation, versions and building the response | 14 |
| Decoding | 11 |
| Finding repeated IDs, and hashing | 11 |

A lookup has four dependent misses, each overlapped across 256 keys. The two large ones are at the roofline.
Of the data threads' time, 26% is the rows' misses, 10% the update, 6% each the undo log and parsing, and 23% polling and receiving.

## Kept

| Change | Measured | Before | After |
|---|---|---|---|
| Eight requests per call instead of four | A request, us | 168, 176, 188 | 160, 153, 150 |
| The same | The sender's I/O threads, cores | 0.29, 0.30, 0.35 | 0.20, 0.22, 0.22 |
| Descriptors outside the heap, loaded in a loop that does nothing else | That stage, us | 9.8, 10.7 | 6.0, 7.1 |
| Repeats found in three loops instead of one | That stage, us | 10.5, 11.4 | 8.8, 10.3 |
| The last two together | A request, us, mean of 12 intervals | 173 | 172 |

The two stages gained in every profile, but that is lost in the variation between JVMs.

The client's window of 0.5 ms collected four requests at 7,500 a second. A longer constant would limit a few threads that each wait for their
response, so the window now grows with the pending calls. At its limit it uses the timing wheel, which needs no wake-up.
`tuvalu bench` at 7,500 requests/s, with 2M rows, two replicas and only the client alternated:

| | Fixed window | Growing window |
|---|---|---|
| Replicas, cores | 1.8, 1.7, 1.7 | 1.7, 1.6, 1.5, 1.6 |
| Generator, cores | 1.5, 1.6, 1.5 | 1.3, 1.4, 1.5, 1.4 |
| Scoring p50, ms | 1.7, 2.0, 1.9 | 2.0, 1.7, 1.9, 1.9 |
| Scoring p99, ms | 7.2, 14.1, 6.0 | 4.8, 4.8, 5.5, 5.1 |

## What gained nothing

The guess was missing huge pages. They backed the whole table (2.7 GB). ZGC's heap is shared memory and had none, but that is not the cost either.

| Attempt | Measured, us | Without | With |
|---|---|---|---|
| The parallel collector with huge pages and compact headers | A request | 184, 194, 184 | 196, 179, 185 |
| Objects aligned to 64 bytes, and no vector bounds checks | The model | 23 | 24 |
| Two I/O threads instead of four, while the JIT was still active | A request | 182, 204 | 181, 213 |
| Page tables outside the heap | That stage | 7.0, 7.2, 6.2 | 7.0, 6.8, 6.1 |
| Copying a body of several frames into one array before parsing | Decoding and its caller | 15.8, 16.0, 12.9 | 15.3, 15.4, 11.6 |
| No boxing in `RowRead.resolveShard` | That method, its caller and the row copy | 9.4, 9.3 | 10.4, 10.3 |
| Also a row buffer per thread instead of the shared pool | The same | 8.0 | 8.8 |

The profile gave `resolveShard` 6 us. Those samples belonged to the row copy, which the JIT had inlined beside it.

## The tiered table in memory

`PeakTableBenchmark 50000000 10` in alternating processes on an otherwise idle VM gave lookups of 90, 64 and 104 ns at `b18306a`, and 89, 79 and 116 ns
with the changes above; a replica's updates took 58, 50 and 71 ns, and 66, 57 and 71 ns. That variation would hide a loss, so three builds then ran
in one JVM, alternating after every round. Medians of 15 rounds, in three processes:

| ns per row | `b18306a` | Tiered | With the descriptors' loop |
|---|---|---|---|
| Lookup | 110, 130, 122 | 120, 126, 134 | 115, 125, 126 |
| Update on a replica | 79, 92, 87 | 77, 87, 86 | 78, 86, 87 |
| Update on the owner | 86, 108, 94 | 88, 101, 108 | 89, 100, 87 |
| Encode | 198, 256, 217 | 199, 229, 256 | 202, 242, 208 |

No difference has one sign in all three processes except the replica's update, which is no slower. A loss below 5% would not show.

## Not tried

- **Fewer bytes per request.** Its 4.8 KB are 601 random 64-bit IDs. Sending repeats once would change the public message.
- **A faster generator.** Drawing the IDs and filling the builders take about 20 us of its 90 us per request.
- **One kernel for the hidden and output layers.** It would save an estimated 3 us, and duplicate the matrix product.
