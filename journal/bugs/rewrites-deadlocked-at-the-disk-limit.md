# Rewrites deadlocked at `table.max_disk`

A model tester streamed new IDs into a model at the capacity of its disks. Without any fault, both trainers' files reached the limit, and no file could be written afterwards.

Every generation got a file, and a replaced file stays for 2 s, so a nearly full disk fell behind. A recent level after a merge did not wait for that merge, while its predecessor could be deleted
only after it. Each delayed merge thus kept one more small file, until no base fitted.

| Change | Effect |
|---|---|
| `RewriteQueue` writes a segment's generations in order | A segment has at most one extra recent file. |
| It skips a generation that a later one has replaced, unless `verify` waits for its digest | The backlog is at most one base and one recent level per segment. |
| A rewrite that adds bytes waits while one that frees bytes lacks space | Demotions cannot use the space that the evictions' rewrites need. |

A fixed reserve for the largest file was not built: it would lower the capacity of stored clusters, and the backlog would still grow without a bound.

`TieredTableTest.diskWithSpaceForOneRewriteFinishesItsFilesSoonAfterAStreamOfNewRows` tests it. Two other tests there need many replaced files, and now wait for each step's files to get them.
No file format changes, and a disk that keeps up writes the same files.
