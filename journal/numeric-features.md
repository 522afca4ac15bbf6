# Numeric features

A duration could only be an ID. On 2,000 synthetic events whose label is `duration_ms < 30000`, the AUC was 0.47, without any hint. As a number it gives 0.9997.

## The encoding

Earlier trials with a prototype on KuaiRand gave these AUCs. Only the last three rows are safe, and only the last two need no statistics that
training and scoring would have to share.

| Input | All six numeric columns | Duration, without clip and author IDs |
|---|---|---|
| Raw | 0.5805 | 0.7047 |
| Logarithm | 0.6679 | 0.7063 |
| Online standardization | 0.6992 | 0.7080 |
| Buckets of `log2(1 + x)` | 0.6985 | 0.7093 |
| **Two interpolated rows around `log2(1 + x)`** | 0.6987 | 0.7103 |

Between two rows the weight is linear in `x`, not in its logarithm. The two differ by at most 0.09, and the linear one is just the
mantissa of `1 + |x|`. `Math.log` may differ between processors, and `StrictMath.log` would run for every candidate.

## The representation

| Option | Verdict |
|---|---|
| Ingest logs two row IDs and a weight | A new entry format, twice the bytes, and the encoding is fixed in the log. |
| The client encodes | Every client and language would repeat the encoding. |
| **The float64 bits take the position of one ID** | Fingerprints, routing hashes, event entries and replay identities cover numbers without a change. Only `RowIndexes.addNumbers` knows the rows. |

A number at a row's own value selects only that row. A second row with the weight 0 would be allocated and counted without ever learning.

NaN in a JSON or Parquet file is a missing ID, as in pandas. For a number it is an error, because a division by zero upstream would otherwise
remove a feature silently.

## The note of `evaluate`

The distribution of values alone cannot tell a count from sequential IDs with a Zipf skew. The note therefore needs the name of a quantity, or a label
that depends on the value's bit length among first occurrences.
