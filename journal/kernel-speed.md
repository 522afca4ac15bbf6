# Instructions per row

## Problem

Lookups were 1.8 times as fast as libcuckoo's against a target of 2.5, and training ran at half its target. The profile of
training was flat: no method had more than 6.2%.

## What bounds a lookup

Huge pages are obtained: `AnonHugePages` was 28.4 of the 29.7 GB of a process with a large table. Yet a dependent load takes
407 ns, probably because the host backs the VM with small pages. A C loop over batches of 256 random lines showed how little
other work fits between the misses:

| Loop | ns per line |
|---|---|
| Only the load | 21.5 |
| Software prefetches first | 22.6 |
| 12 no-ops per load | 34.0 |
| 40 no-ops per load | 61.5 |

So a loop that misses must do nothing else. The page table's load sat in a loop that also computed positions and addresses.

## Changes

Both versions ran in one JVM, in separate class loaders, alternating after every 16 steps or 40,000 events. Figures are
medians of thread CPU time on a machine at a load of 100 to 150, where the 10th and 90th percentiles lie 30% or more apart.
The changes within a table row were not measured separately. Nanoseconds per row, at 16M rows:

| Change | Operation | Before | After |
|---|---|---|---|
| One undo log reservation and fence per block instead of per row; a vector update; varints without branches; a row copy without a loop | Replica apply | 135 | 85 |
| The same | Owner apply | 143 | 86 |
| The row copy alone | Lookup | 229 | 213 |
| Optimizer and rounding in separate loops; limits applied to the float's bits; byte arrays for `ByteBuffer`s; updated positions sorted on demand instead of marked in a bitmap | Encode | 347 | 272 |
| The page table's load in its own loop; no fences in the optimistic pass; the row of a second matching tag prefetched too | Lookup | 198 | 141 |
| The same | Encode | 278 | 256 |

Nanoseconds per trained event, at 1M rows:

| Change | Before | After |
|---|---|---|
| All table changes above | 2,411 | 2,099 |
| Dot products reduced in registers, in the same order; loops that end on `!=`; no rehashing of a step's keys | 2,099 | 2,048 |
| The owner prefetches its key index | 2,466 | 2,346 |

The last two gains are within the noise. The model's kernels were expected to gain most, and gained least: scoring went from
20.4 to 19.7 us.

On an idle VM, commit `95d5ee8` against `26e624d`, alternated three times with three rounds each, at 50M rows for the table:

| Median (range) | Before | After |
|---|---|---|
| Lookup, ns | 113 (107-140) | 78 (66-106) |
| Replica apply, ns | 95 (88-109) | 59 (54-68) |
| Encode, ns | 284 (276-322) | 204 (190-239) |
| Events per CPU second | 491,000 (410,000-564,000) | 592,000 (521,000-680,000) |

## Training: the working set of a step

A second profile of training, by stage, showed that summing a step's pushes took 16% of the time, most of it in cache misses
of the key index. The in-process model had one shard, so a step's sums were one array of about 80,000 rows, and three steps
were open at once. A cluster's shard has a sixteenth of that. The model now keeps each push encoded until its step is due,
and then sums, encodes and applies one shard at a time. This gains nothing in a cluster; the second change below does.

Thousands of events per CPU second, with the three builds side by side on a machine whose load moved between 55 and 110.
Each cell is the median of one process's three rounds:

| Build | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| One shard | 652 | 608 | 974 |
| 16 shards | 735 | 761 | 1,176 |
| Also: the factorization machine's derivative in one pass instead of 14; small indexes grow by 128 rows; the rounder limits an update once instead of twice | 767 | 767 | 1,027 |

The last row's gain is within this noise. On an idle VM, commit `4cab441` against `c383d33`, alternated three times with three
rounds each, went from 609,000 (557,000-690,000) to 714,000 (613,000-798,000). With steps of 200,000 events/s, whose sums fit
in the cache anyway, sharding neither gained nor lost. The profile is flat again: the matrix products have 10%, and no other method more
than 4.2%.

## Vectors that were allocated for good

On two cores, some replicas never finished their warm-up, although the compiler was idle. Repeating the warm-up's round in new
JVMs gave two outcomes: 104 KB allocated per round, or 1,570 KB and about a quarter fewer rounds, for the life of the process.
The second occurred in 4 of 14 JVMs. An allocation profile put it in `loadVector`, a one-line helper of the matrix kernels.
The Vector API's own methods are always inlined, but ours are not: depending on the order of compilation, C2 inlines a kernel
into a large caller and leaves the helper out, and a vector that crosses a call is an object. With the helpers written out,
it occurred in 0 of 12 JVMs, and in 0 of 8 after the other changes to scoring. The rounder lost its helpers too.

## Applying steps in a real replica

A replica's process takes about three times the CPU per row that the table benchmark does. A profile of one that also relays,
at 20M rows, 1M events/s and steps of 10 ms (1,610 samples, 0.53 cores):

| Part | Share |
|---|--:|
| The table: cache misses of the rows, and the vector update | 22% |
| The table: checksum, copy, parsing and undo log | 9% |
| Waking threads and system calls, three wake-ups and one request per step | 31% |
| Allocating each frame, while the heap still grows into untouched memory | 14% |
| Garbage collection | 4% |

The guess was that the undo log or the decoder would stand out. They do not, and the misses are near the roofline, so the
kernel was left as it is. Larger steps are what divides the cost of the wake-ups.

Reading the code for this profile found one waste in catch-up. After each chunk of segments, a loading copy repeats the recent
steps for those segments, and it prefetched every row of each step before it selected the hundredth that applied. It now
selects first. This was not measured by itself.

## What bounds catch-up

Catch-up of 20M rows was reported as 2.3M rows/s, and the guess was page faults or the rebuilding of indexes. Timing the first
request for a segment showed that 6.1 of the 8.6 s pass before it. The transfer runs at 8.0M to 8.2M rows/s once
`catch_up.donor_rate` is lifted. The script now prints both rates; the total did not change.

## The sequential reference

The fp32 reference took about 10 us an event, or four hours for the peak run's traffic. It allocated and transposed the dense
network after every event, and waited for each row's cache misses in turn. It now updates the network in place, and locates and
prefetches the rows of 256 events together, while each event still reads the current weights. At 200M rows it averaged 4.1 us
an event on a loaded machine. The two changes were not measured separately. At 20M rows without decay, its
first two intervals have an AUC of 0.6622 and 0.6993, against 0.6623 and 0.6993 before.

The reference was expected to be the upper bound, and came out 0.008 below the cluster at 200M rows. The first suspect was the
order of the preload, which 40 generators interleave. Interleaving it in one process at 20M rows gained only 0.0004 to 0.0017.
Training in steps is above the reference in one process too, by 0.008 to 0.009 at 200M rows.

## What failed

The faster packing of an update left the bias in the unused codes of a word. The new decoder ignores those, so every test
passed, but the earlier decoder added them to the row's feature byte when the dimension was no multiple of four. Applying
each version's steps with the other, at seven dimensions and three encodings, found it; the digests now agree.

Scoring took 16.8 to 19.4 us in three processes on the loaded machine. Without the Vector API's bounds checks it took 16.2 to
18.2 us, which does not justify removing them. With 256-bit vectors, which cross fewer cache lines, it took 29 to 31 us. JMH
reports 27 us or more for the same code on an idle VM; that difference is unexplained.

## Not tried

- **Removing a request's repeated keys.** A repeat already hits the cache, and hashing all 601 keys once more would cost
  about what a third fewer lookups save. That guess was wrong; see [scoring-path.md](scoring-path.md).
- **Larger row pages**, for a smaller page table. At 512 rows, the first row of each segment would allocate 512 MB in all.
- **Faster insertion.** Rebuilding an index now walks whole pages, which was not measured by itself. The first touch of
  memory is at least 190 ns of the 0.6 us per row.
