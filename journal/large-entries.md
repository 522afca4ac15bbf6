# Event log entries that exceed a step

## Problem

A worker trained each entry as one batch. Release 0.1.0 acknowledged 50,000 new IDs with one shard and 256 dimensions, and
both trainers then terminated on a step of 105,600,061 bytes. Request limits prevent new entries of that size, but not those
already in a log. Entries within the limits were also too large: with 32 features of 256 dimensions, a flood of the largest
valid batches ended a trainer with a heap of 1,228 MiB (`scripts/benchmarks/floods.sh 32 256 batches`).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Store a step in several ledger entries | A step's offset would no longer be its version, and the heap would stay unbounded. |
| Let ingest append the entry again, in parts | Shards that had committed the original would train it twice. |
| Let the owner apply one push over several steps | The worker still holds the whole entry's rows and gradients. |
| Add an event index to each offset of a range and a step | It bounds every stage. Tokens are unchanged, because the offset advances with the last part. |

A part ends between two callers' batches where it can, so only a batch above a worker's limit loses its atomicity per shard.

## Results

- On the cluster that 0.1.0 had halted, the upgraded trainers gave each of the 200,000 rows an event count of 1, and the dense
  network one of 50,000.
- Splitting alone did not stop the `OutOfMemoryError`, against the first guess. A heap histogram showed 300 MB of batch buffers
  for four workers, and two full step windows: with one shard, the dense shard's window was as large as the whole setting.
  With that window at an eighth, the trainer survived the flood.
- The simulation first drew a `trainer.step_size` of one byte. Four such seeds missed `BoundedRecovery`, and I blamed one
  event per step. That was wrong: the size divided by a row's bytes gave a limit of zero rows, so every step was full before its first gradient.
  The limit is now at least one row. The simulation draws 3 KiB, which is 12 events per batch, and sends batches of up to 39.

## Open

A worker's limit in events assumes that every list feature is full, so its batches are small when lists are mostly short.
