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
