# The table's layout

## Problem

A row may take 56 bytes on a replica and 72 on a trainer, index included, and its key and weights alone take 43. Rows
must not move, because steps address them by position. Lookups and updates should be 2.5 times as fast as libcuckoo's.

## Roofline

On the 32-core AMD EPYC VM used here, a C loop over 2 GB of transparent huge pages took 365 to 400 ns per dependent load
and 25 to 36 ns per independent load. The first touch of memory ran at 0.27 GB/s, which is about 190 ns per new row. So
every miss must overlap with others, and a lookup (index bucket, page table, row) cannot go much below 75 ns.

## Layout

Rows are 44 bytes (64 on a trainer) in pages of 128. Each segment has one contiguous index of 32-byte buckets with seven
entries, 67% to 80% full, which costs 5.7 to 6.9 bytes per row. With about 12,000 rows per segment, the shape of 200M rows
in 16 shards, a replica uses **50.1** and a trainer **70.2** bytes per row. With 3,000 rows per segment the partly filled
pages raise this to 51.3 and 71.8.

## What each change gained

Nanoseconds per key in a read of 401 keys over 16 shards, 6M rows, from timers around each stage. Other processes loaded
the machine heavily, so differences under 20% are noise.

| Stage | First version | Change | After |
|---|---|---|---|
| Find the bucket's address | 44-73 | A contiguous index, found through one packed 64-bit descriptor, replaced a paged index behind two objects | 8-12 |
| Probe the buckets | 42-75 | The same change | 35-44 |
| Probe the buckets | 35-44 | A branch-free probe, with further rounds for the keys that overflowed | 11-14 |
| Copy the weights | 43-52 | Two 128-bit vector moves replaced `MemorySegment.copy` | 13-16 |
| Find the row's address | 21-36 | None; the page table does not fit in the L2 cache | 22-41 |
| Whole read | 207-320 | | 108-181 |

Wrong guesses:

- **That prefetching the bucket and the row was enough.** Those loads were a fifth of the time. The first version was
  slower than libcuckoo because of its own metadata and a library copy.
- **That row pages leave unusable remainders in freed indexes.** Commit `caf3a8f` rounded index sizes to whole row pages.
  The resident size at 50M rows did not fall (2,766 MiB against 2,722), and a trainer with small segments rose from 71.8
  to 73.4 bytes per row, so it was reverted. The same commit prefetches inserted rows; with both changes, inserting 50M
  rows took 32 s instead of 40 s, in one run each.
- **That the block size matters.** Blocks of 64 and 256 keys were indistinguishable.

## Beside libcuckoo

The two programs of `benchmarks/peers/libcuckoo.sh`, alternated three times with three rounds each on an otherwise idle
VM: 50M rows, uniform keys, one core, huge pages for both. libcuckoo 0.3.1 is presized and holds the same 16-bit rows.
Tuvalu's update includes the checksum, decoding and the undo log. The code was that of `caf3a8f`.

| ns per row: median (range) | Tuvalu | libcuckoo | Target | Met |
|---|---|---|---|---|
| Lookup | 105 (85-161) | 189 (156-203) | 2.5 times as fast | No: 1.8 |
| Update on a replica | 92 (84-110) | 189 (179-223) | 2.5 times as fast | No: 2.1 |
| | | | 0.1 CPU s per million | Yes at the median |
| Update on the owner | 86 (78-108) | | | |
| Encode, without an optimizer | 271 (247-317) | | 100 | No |
| Export a segment | 10 (9-12) | | | |
| Import a segment | 31 (28-77) | | 7M rows/s | Yes: 33M, into memory that was touched before |

libcuckoo used 67.3 bytes per row. The next gain would be to remove the page table's miss, with larger pages in fewer
segments, at the price of longer pauses for growth and export. [kernel-speed.md](kernel-speed.md) records later gains.

## Large shards

`benchmarks/run.sh LargeShardCheck` grew one shard to 800M rows in 294 s, which is 39.8 GB or 49.8 bytes per row, and read every
row back. Two earlier runs on a shared machine did not finish, because it ran out of memory.

## Misses under the peak's keys

A replica's data threads took 142 ns per row in the cluster, against 60 ns in the uniform benchmark. `PeakTableBenchmark` was
written to close that gap: skewed keys, steps of 3,000 rows at their real rate, and a concurrent reader. Unless a row says
otherwise, the variants below ran at 200M rows in one JVM, alternating every half second, on a machine at a load of 70 to 280.
Figures are medians of thread CPU time, and compare only within a row.

The roofline, from a C loop over 8.8 GB with 3,072 addresses per batch, on the same machine while it was idle:

| Access | ns per row, huge pages | Small pages |
|---|--:|--:|
| One dependent load | 426 | 598 |
| One load, batched | 31 | 75 |
| Load 256 rows, then change them; one line each | 38 | 79 |
| The same with rows of 44 bytes | 43 | 77 |
| The same with a prefetch instruction, which Java lacks | 31 | 60 |

Sorting the addresses gained nothing. With all data in the L1 cache, decoding and adding an update takes 6.5 ns and its undo entry
3.4 ns, and parsing about 3 ns more. That puts an update at 56 ns.

| Change | Measured | Before | After | Kept |
|---|---|--:|--:|---|
| A replica's page spans 16 segments | Apply, ns | 117 | 102 | |
| 64 segments | Apply, ns | 117 | 94 | 32 segments, for 0.8 B per row |
| The same | Lookup, ns | 153 | 148 | |
| A read that overlaps only weight updates does not look its keys up again | Lookup, ns | 182 | 165 | Yes |
| One version for all segments while they agree | An empty step, ns, fastest of 4,000 rounds | 357 | 23 | Yes |
| Separate slabs for pages and indexes | A trainer's mapped bytes per row | 73.5 | 71.5 | Yes |
| No undo log, to see its cost | Apply, ns | 99 | 89 | No |
| Prefetching only a row's first line | Apply; lookup, ns | 99; 165 | 95; 183 | No |
| Blocks of 64 rows instead of 256 | Apply; lookup, ns | 99; 165 | 105; 178 | No |
| Blocks of 512 or 1,024, with a profiler attached | Apply, ns | 153 | 151, 158 | No |
| A trainer's page spans 4 segments | Bytes per row; not timed | 70.3 | 70.9 | No: with the gaps it exceeds 72 |

The kept changes together, on an idle VM, four alternating runs each: apply went from 77 (69-82) to 63 (59-66) ns, and a lookup
from 103 (99-116) to 92 (88-99) ns. Encoding (207 against 211 ns) and the owner's apply (72 against 73 ns) did not change.

Wrong guesses:

- **That a row's second cache line is the cost.** It is 5 ns; the page walk is 31. No layout within 56 bytes gives every row one
  line anyway, since two sets of 34 weight bytes do not fit in a line. The avoidable miss was the page table's: 12.5 MB on the
  heap, in small pages, and a fifth of the time to apply. It is now 390 KB.
- **That used bytes are resident bytes.** Each freed index left a remainder between pages that nothing could use. A simulation of
  the allocator reproduced the mapped size exactly. Its means from 150M to 260M rows were 74.0 B for shared slabs, 73.5 with index
  sizes rounded to pages, 81.2 with pages taken only from large gaps, and 71.9 with separate slabs.
- **That huge pages might be missing.** They backed the whole table here. But small pages would explain the cluster's 85 ns in
  the prefetching loop as well as a busy host does, and nothing showed which it was. Each slab is now collapsed with
  `MADV_COLLAPSE`, which also gave huge pages to a C program's memory that had none, and a metric reports the result.

The undo log's 10 ns are mostly store misses in its ring. A reader could instead subtract the step's own update from a changed row,
but it would have to know which rows are changed, under a writer that may stop anywhere. That was not built.

A page that spans segments is touched as a whole when the first of them is imported, so a loading copy allocates a 32nd of its
shard at once. The cost in memory grows as segments shrink: 2% at 12,000 rows per segment, and by arithmetic 4% at 3,000.
