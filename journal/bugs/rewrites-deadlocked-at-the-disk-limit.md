# Rewrites deadlocked at `table.max_disk`

A model tester streamed new IDs into a model at the capacity of its disks. Without any fault, both trainers' files reached the limit, and no file could be written afterwards.

Every generation got a file, and a replaced file stays for 2 s, so a nearly full disk fell behind. A recent level after a merge did not wait for that merge, while its predecessor could be deleted
only after it. Each delayed merge thus kept one more small file, until no base fitted.

| Change | Effect |
|---|---|
| `RewriteQueue` writes a segment's generations in order | A segment has at most one extra recent file. |
| It skips a generation that a later one has replaced | The backlog is at most one base and one recent level per segment. |
| A rewrite that adds bytes waits while one that frees bytes lacks space | Demotions cannot use the space that the evictions' rewrites need. |

A fixed reserve for the largest file was not built: it would lower the capacity of stored clusters, and the backlog would still grow without a bound.

`TieredTableTest.diskWithSpaceForOneRewriteFinishesItsFilesSoonAfterAStreamOfNewRows` tests it. Two other tests there need many replaced files, and now wait for each step's files to get them.
No file format changes, and a disk that keeps up writes the same files.

## `verify` then waited for the end of the stream

Another model tester ran `verify` against that fix, during a stream of new IDs at `table.max_disk`. It had not returned after 58 to 100 s in three runs, and took 4 s on a larger disk.

A digest came from its generation's file, so a requested generation was written even after it had been replaced. The segments compete for the free space without an order, and a rewrite that adds bytes
yields to every one that frees some. A requested generation kept its size and its position at the head of the queue, and could lose for as long as new rows arrived.

A digest now needs no space. The segment's task computes it from the generation's rows when it skips that generation, or when a write of the segment fails. It encodes the summary that the file would have,
so the value is the same as on a copy that wrote the file, in earlier releases too. No replaced generation gets a file any more.

| Digest of the slowest of 4 segments, in simulated time; three requests each, followed by 40 s of new rows | Before | After |
|---|---|---|
| Capacity of 8,000 rows | 9.6 to 13.6 s | 0.1 to 1.0 s |
| Capacity of 80,000 rows | 45.8 to 53.5 s | 0.2 to 0.9 s |

Priority for requested generations was not built. It would give a growing file the space that the evictions need, which caused the deadlock, and each segment would still wait 2 s for a deletion.

The cost is one more read of a level per request, only if its write is skipped or fails. `TieredTableTest.diskWithSpaceForOneRewriteReturnsDigestsDuringAStreamOfNewRows` and
`returnsTheDigestsOfGenerationsThatAreReplacedBeforeTheirFiles` fail without the change.

The competition itself remains: in the runs with 80,000 rows, two segments got no new base during the 40 s, and every file was written after the stream. Their rows wait in memory, up to the limit at which the table stops taking steps.
