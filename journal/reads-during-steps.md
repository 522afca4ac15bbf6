# The cost of a read that overlaps with a step

## Problem

On 60 replicas with 200M rows, a request cost 136 us on the I/O threads at the peak, and 416 us with the production schema. Shares of those threads' samples, on one replica each:

| | Default | Production |
|---|--:|--:|
| Loading buckets; page table entries; rows | 12%; 7%; 15% | 8%; 4%; 9% |
| The rest of the lookup, and copying rows | 11% | 11% |
| **Correcting rows from the undo log** | **13%** | **16%** |
| The model | 11% | 19% |
| Collecting keys | 5% | 6% |

Each read scanned every undo entry of each shard that was in a step. The writer has a low priority, so it is descheduled inside steps, and steps grow with its backlog. At twice the
peak the scan took 28% of a whole replica, which took yet more CPU from the writer.

## Options

| Option | Result |
|---|---|
| The writer chains its entries by hash | Built first. At 500,000 events/s, the applying threads took 0.25, 0.25 and 0.26 of the scoring threads' CPU instead of 0.20, 0.24 and 0.22, and scoring gained nothing, because steps were small. Every copy pays for every row, overlapped or not. |
| One index that the readers share | Not built. A descheduled reader would block the others. |
| **Each reading thread indexes the entries, and keeps the index while the step lasts** | A thread hashes each entry about once, and only for steps that it overlaps. |

Medians of 8,000 reads of 380 cached rows, in us, with two of 16 shards stopped inside a step. Old and new ran side by side three times, on a loaded machine:

| Entries per step | Scan | Index |
|--:|---|---|
| 0 | 23, 27, 13 | 14, 14, 24 |
| 3,500 | 66, 67, 48 | 25, 17, 27 |
| 30,000 | 338, 294, 421 | 31, 21, 32 |

That is the case that it is built for. A read that is the only one to overlap with a step still hashes all of its entries. On many machines it took 8% of a saturated replica, so [a binary search](replica-cpu.md#the-binary-search) now serves the usual case.

## The other terms

A C loop takes 24 to 33 ns per independent load from 1 GB of huge pages on this VM, with a prefetch instruction 20 to 27, and 64 to 88 with small pages. A cold key needs three dependent
loads, which cost 43, 25 and 52 ns per key in the default profile, hot keys included. So the lookup is within about twice its limit, and only fewer levels would gain much.

Variants alternated under separate class loaders of one JVM, on a Zen 4 VM at a load of 200 to 300. Each figure is the median of one run, in us per request.

| Change | Stage | Default | Production | Kept |
|---|---|---|---|---|
| A row of 17 to 24 weights is copied as three overlapping vectors | Lookup | 44 to 45 | 135 to 116 | Yes |
| No array of starts for a column with one value per candidate | Keys | 6.6 to 6.7 | 27 to 26 | Yes |
| Biases and outputs summed in registers, rows reduced with shuffles, two vectors per pooled row | Model | 20 to 19; with AVX2 23 to 24 | 97 to 92; with AVX2 109 to 114 | No |
| Blocks of 16 candidates, to fit the L1 cache | Model | 18 to 19 | 87 to 100 | No |
| Matrices aligned to cache lines | Model | 18 to 17 | 87 to 78 | No: it needs arrays of over 256 KiB, which only ZGC happens to align |

A wrong guess: that the scalar sums at the end of the model were a sixth of it. Parsing a production request takes 10 to 19 us, validating it 5, and `top_k` with the response about 15.

Not built: page tables in huge pages, for an estimated 2%, and a batched second lookup for the 1% of the keys whose first tag is a false match, for under 2%. **Both CPU targets are still missed.** On an idle machine at 4,500 requests/s, a
production request took 307 to 340 us with the first row above and the writer's index, and 314 to 352 before.
