# Rows on the wire

## Problem

Sixty replicas each receive 4.6M changed rows per second, so the size of a row decides whether the network holds. The
goal is at most 16 bytes, with weights that stay bit-identical on every copy.

## Options

All three are values of `table.update_encoding`. These are the ranges of three rounds of `TableBenchmark` at 12.5M rows
with 64 segments per shard, on a loaded 32-core AMD EPYC VM. Steps have 7,000 uniform rows of dimension 16.

| Encoding | Contents | Bytes per row | Encode, ns | Replica apply, ns |
|---|---|---|---|---|
| `absolute` | Feature, ID, 17 weights | 43.0 | 175-189 | 118-148 |
| `int8` | Position gap, scale, 16 codes, bias update | 20.3 | 247-339 | 87-122 |
| `int4` | The same with 4-bit codes | 12.3 | 244-325 | 84-118 |

Gaps grow with the shard: `int4` takes 12.8 bytes at 50M rows. A position saves every follower its index lookup, while
the one owner pays for sorting and packing.

## Decisions

- **Followers allocate rows themselves.** The first design had the owner assign a row index to each insertion. Taking the
  lowest free index is a function of the segment's contents, so every copy agrees without being told, a restored copy
  needs no free list, and an absolute update and an insertion become the same record. Digests include positions.
- **Positions interleave the segments** (`rowIndex * segmentCount + segment`). They are then dense, and a gap takes one or
  two bytes. Grouping by segment would add a header for every seven rows.
- **The scale is one byte**, a small floating-point number that is exact up to 32 units and at most 6% too large above.
- **The bias is not quantized.** Its updates can be much larger than the embedding's and would set the scale for all.
- **The encoder prevents overflow,** so a follower adds four weights with one 64-bit addition and never saturates.
- **A step names its version.** Relative updates applied to another version would corrupt rows silently.

## What failed

- **Validating all positions before applying any.** The second pass over 7,000 rows missed the TLB again: a replica took
  195 to 327 ns per row. Steps are now processed in blocks of 256. Checksums and the version still reject corrupt input
  before any change; a step that names a free position means that the copy has diverged, and closes the table.
- **Scalar rounding.** With a table of 130,000 rows, where misses matter little, encoding took 360 to 500 ns per row, and
  moving from floating-point to integer arithmetic did not help visibly. With the Vector API, and the faster row copy
  described in [table-layout.md](table-layout.md), encoding at 6M rows went from 440-550 ns to 260-340 ns.

## Two bits per weight

On the cluster's VMs, a replica spends more CPU on receiving and relaying a row's 13 bytes than on applying them. The options
were compared by `QualityBenchmark steps empty 2000000 2000000 15 5`. Those marked as emulated quantized the float update
before an `int8` encoding, with an exact bias.

| Embedding codes | Bytes per row | Error variance over the update's, by arithmetic | AUC, 5-10 s | 10-15 s |
|---|--:|--:|--:|--:|
| 4 bits, stochastic (`int4`) | 12.8 | 0.014 | 0.7684 | 0.7818 |
| 3 bits, stochastic; emulated | 10 | 0.06 | 0.7680 | 0.7814 |
| 2 bits, stochastic | 8 | 0.31 | 0.7649 | 0.7787 |
| 2 bits, with a dither that the decoder subtracts; emulated | 8 | 0.16 | 0.7668 | 0.7804 |
| **2 bits, nearest level, scaled to be exact along the update (`int2`)** | 7.85 | 0.13 | 0.7675 | 0.7808 |
| Sequential fp32 | | | 0.7679 | 0.7801 |

The first implementation rounded stochastically, on the guess that unbiased noise averages out. It lost 0.003 here and 0.004
after a preload of 20M rows. Most rows see one noisy event per step, so 31% more variance is like a quarter fewer events. The
nearest level is biased per weight, but its error is orthogonal to the update, and later gradients correct it.

No code means "no change", so at first a weight at its limit moved against its update, by up to half of the range, and a NaN
beside a huge value moved its weight as far. Such a row now travels with absolute weights, which every copy already reads. The
remaining bias per weight is at most 42% of the largest update in `UpdateEncodingTest`; an update of exactly 0 moves down by one scale.

`int2` is 0.0010 to 0.0013 below `int4` at 20M and at 200M rows, where it stays 0.007 above the sequential run. On KuaiRand the
AUC is 0.6981 against 0.6982, and at dimension 4 it is 0.6968 against 0.6970. The bias became an 8-bit float in the same change.
Quantizing a row takes 41 ns instead of 31 in the cache, and applying it 6.5 instead of 8. Its gain in network CPU has not been
measured on a cluster. One bit per weight was not tried: its error variance is 0.57.
