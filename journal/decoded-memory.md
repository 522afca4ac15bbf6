# Memory that legal input takes

## Problem

Three legal inputs ended nodes. Each budget counted something smaller than what the heap held.

| Input | What was counted | What was held |
|---|---|---|
| Compressed `ScoreBatch` calls with one-character strings | The compressed body | About 50 bytes of objects per 3 decompressed bytes |
| Thousands of empty gzip members | Nothing | One stack frame per member in the JDK's `GZIPInputStream` |
| A backlog of the largest batches, with two lists of 512 IDs, 8 objectives and 16 partitions | Sizes per worker and per shard | Their sum over the node |

## Requests

| Option | Assessment |
|---|---|
| Charge after parsing, as before | The allocation precedes the refusal. |
| Charge a fixed multiple of the decompressed size | A factor that covers strings would refuse ordinary columns of integers 20 times too early. |
| **Scan the wire format with the message's descriptor, and charge the result before parsing** | One loop for every request type. It replaced the limit of 1,024 top-level fields, which nested messages escaped. |

A budget admits its only holder at any size, so a single call also needs a bound. A `ScoreBatch` now has the ID limit of one request.
Commons Compress reads gzip members in a loop, and was in the archive already.

## Trainers

I expected the resend buffers of 16 MiB to dominate. With two trainers the released code survived the backlog, with 1.14 GB live on each:
670 MB of byte arrays, which include the window of recent steps, and 465 MB of float, short, int and long arrays, mostly the buffers of eight
workers' four batches. One trainer with all 16 workers exited. Lowering only the resend buffers would have left those arrays, so
`TrainerBudget` divides the heap among batches, resend buffers, stall buffers and steps. With 2 GB and the default schema and partitions,
batches and resend buffers keep their configured sizes.

Dividing by the cluster's partition count would have been simpler, but makes batches small on every trainer of a large cluster. The budget
follows the placement instead.

## Token files

An invalid file used to keep every previous token, so a replacement with mode 644 revoked nothing. Accepting such a file would have made a
token valid that every user can read. It now only revokes. A blank or missing file still changes nothing, because editors pass through
those states and rotation must not fail a call.
