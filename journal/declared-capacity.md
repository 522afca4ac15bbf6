# Capacity is declared and shard-wide

Seven known issues had three causes. Memory was allocated per segment while the capacity counted rows per shard. The controller guessed which
node replaces which. And it used the disks whenever any trainer had one. Each had been patched, and each patch had left a smaller case.

## Small segments

A compact segment wastes less than one page. The capacity leaves each segment four standard deviations of spare rows, which covers a page of 128 rows only
from about 1,000 rows on. Below 512, a full segment [evicted its own rows](bugs/eviction-after-an-ordered-import.md), or outgrew the memory.

| Option | Result |
|---|---|
| Reserve one page per segment | Not built. By the formula, a segment with memory for 512, 384, 256 or 128 rows would hold 385, 257, 129 or 1, instead of 429, 313, 200 or 90. Stored clusters would start to evict. |
| Evict the shard's idlest rows until the pages fit | Not built. With one page per segment, only an empty segment frees a page, so one segment of 129 rows would evict nearly everything. |
| Pages of 32 rows everywhere | Not built. The page table of 200M rows would grow from 12 to 50 MB, on the path of every lookup. |
| A last page that grows by copying | Not built. A step holds row addresses across its insertions. |
| **Each node chooses 32, 64 or 128 rows from its own memory** | Chosen. No capacity, position or format changes. |

The owner cannot know the other copies' page sizes, so it compacts in the largest size at which the capacity is certain to fit. A node with smaller pages then needs no more memory.
One with larger pages has at least twice the memory per segment. `UnevenSegmentsTest` mixes them. `SegmentEvictor` is deleted.

A node assumes that it holds every shard, so one of a cluster with hundreds of shards gets smaller pages than it needs. That costs at most 0.25 bytes of heap per row.

My first version compacted in the node's size for the capacity, which is smaller than necessary between 512 and 1,024 rows per segment. One existing test then exceeded its bytes by 0.3%,
through indexes that had not shrunk yet. That slack, at most 4% of a table, lies within the tenth of the memory that the capacity leaves.

## Oversized restores

An owner receives one segment after another and counts idle time from a row's arrival, so it cannot find the snapshot's most recent rows. The command now selects
them. An [earlier attempt](bugs/oversized-restore-skewed-segments.md) estimated the cutoff from a sample. `RankCutoffSearch` narrows a histogram of 1,024 buckets per shard instead, and breaks
ties by hash, so the rows of one step spread over all segments. The price is further reads of the snapshot. The rows beyond the capacity are no longer sent, and an empty cluster
needs no second sweep. `exceeds_capacity` is deleted.

## Disks that overflowed

Two [earlier attempts](bugs/oversized-restore-with-disks.md) each fixed one of these causes:

- The capacity counts on three quarters of the memory being filled, but each segment could use only its own part. An operation now fills any free memory once the disks have their planned
  rows (`TierSelector`), and a demotion leaves the shard three quarters full.
- A file kept up to 256 removed rows, which is a large part of a small file. An eviction now rewrites it as soon as that frees a page and a 32nd of it.

With [few files](bugs/few-files-fill-the-disk.md), the failed writes were waits for a replaced file's deletion. The catalog now knows those files, and only a write that would not fit without them is an error.

## Members

A node counts from its first heartbeat until a drain or a removal. A limit falls only to what all members hold, and rises only to what the running, undrained ones hold. So
a replacement changes nothing, although the controller no longer pairs names.

A replacement and a [scale-out followed by drains and restarts](bugs/replaced-trainer-raised-the-capacity.md) send the controller the same messages. My first version let every finished drain leave
at once, and an existing test then evicted rows during the drain of one of three trainers. The model's size separates the cases that matter:

| When the drain finishes, the model | The node |
|---|---|
| Fits on the others | Leaves at once, so the model never outgrows them. |
| Is at its capacity | Leaves at once, because rows are evicted either way. |
| Has outgrown the others, and is still growing | Leaves after 10 minutes, unless it returns. Leaving would start evictions and make nothing fit. |

Two cases remain. A model that reaches the others' capacity while a node is drained evicts until that node returns; SIGTERM restarts a node without that. And a full model that grows between
a replacement's start and the drain grows for 10 more minutes, which is 5M rows at 30M new IDs an hour.

## One node with a disk

| Option | Result |
|---|---|
| A key `table.storage`, which refuses the other nodes | Not built. The refused trainer would leave the same single trainer, mixed clusters would not start, and disks could not be added one node at a time. |
| Use disks only if two machines of each role have one | Half built. For replicas it brings back the [evictions by one node without a disk](bugs/node-without-disk-caused-evictions.md). |
| **That rule for trainers; a replica without a disk reads from the trainers as its last resort** | Chosen. Trainers already serve that call to each other. |

A cluster whose trainers have one disk evicts at the capacity of its memory, which I prefer to rows that one failure makes untrainable. Rows that are already dormant stay.

## Zones

With equal zones, the trainers' budget of two copies already covers the loss of one. With `serving.copies`, a copy must fit in one zone, which with three zones is a third less than
half of all replicas hold. A cluster that gains zones would then start to evict, so it adopts that capacity only once its model fits, and the placement records that it has.
