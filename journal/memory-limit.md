# What happens when the model does not fit

`table.max_memory` first made the allocator throw, and was unlimited by default. Neither setting was safe. Without a
limit, the kernel kills the process and says nothing about the model. With one, the exception came from inside
`applyStep`, after the commit. Every holder of the shard would apply the same step and terminate, and again after each
restart.

| Option | Verdict |
|---|---|
| Throw in the allocator | The crash loop above. It remains for `tuvalu evaluate`, which has no log to replay. |
| Reserve a step's memory before the append | Not built. It protects the owner only; standbys and replicas hold other sets of shards. |
| Pause the owner at 90%, drop a loading copy at 98% and a following one at 100% | Release 0.1.0. The pause also stopped the expiry clock, so it never ended, and the default TTL of 30 days reaches it at 30M new IDs an hour. When one of three trainers at 62% was lost, the new standbys took the others to 94% and paused everything. |
| Each owner evicts by its own node's memory | Not built. An owner does not know the replicas' memory, and a failover raises its use, so the loss of a machine would evict. |
| **The controller computes a row capacity; a new row beyond it displaces an idle one** | Chosen. |

## The row capacity

Eviction destroys what cannot be recomputed, so each rule below errs toward keeping rows.

- **It never shrinks a table.** The limit of a step is the larger of the capacity and the current row count. A node that joins
  with a mistyped limit then stops growth, where a plain limit would delete most of the model within seconds.
- **It counts registered nodes, not live ones.** Over live nodes it falls when a trainer fails, and rises when the smallest
  replica fails, which then does not fit when it returns. A ratchet was the first idea; it cannot follow a deliberate scale-down.
  Forgetting a node at its drain was the second; a rolling restart drains too, hence the hour.
- **It does not reserve a second copy of every shard after a loss.** With three trainers and 16 shards that would take 16
  shards per trainer instead of 12, a quarter of the rows, to keep copies that a checkpoint can replace. A promoted standby needs no
  new memory. The price is that the planner must know the trainers' memory: with only the nodes' own guard, a standby that does
  not fit is loaded and discarded every 30 s, its trainer is never ready, and a drain never ends.
- **With `serving.copies` it protects two groups,** not all. More groups are given up first, as before.
- **It assumes each segment's peak,** four standard deviations above its mean, because a segment keeps its pages. That is 4% at
  12,000 rows per segment and 30% at 90.
- **A step with more rows than the capacity omits the excess new ones.** Inserting them for one step would allocate pages that
  are never freed, and would raise the row count that the first rule preserves.

An evicted row used to be the oldest of 16 random draws, one dependent cache miss after another, and was in the newer half of
the table once in 65,000 evictions. A step now takes one prefetched sample of 32 rows per eviction and removes its oldest, which
gives a sharp threshold at the oldest 3%.

## Late expiry

With a TTL of 20 s, rows of release 0.1.0 disappeared 1.15 to 2.35 s late on an idle local cluster. The shard clock moved in jumps
of up to a second, so a second was added to every TTL to keep expiry from being early. The clock now runs with each step and
stops a second after the watermarks do, which needs no addition, and the scan takes a twentieth of the TTL instead of a sixteenth.

## What the first simulator runs showed

A restore was checked only before each read. A log without a checkpoint that fits in one read passed every check, and a
trainer with a limit of 1,000,000 bytes ended with 1,795,200. The check now also follows the last read.

## The reserve was too small

On 4 GB machines with an 800 MB heap, the kernel killed two replicas that held extra shards during a regrouping, at 2.97 GB
of anonymous memory and a table limit of 2.94 GB. The JVM beside its heap took about 0.15 GB and the system 0.35 GB, which
exceeded the reserve of 384 MiB. The minimum is now 768 MiB.

## Planning by memory

The reserve was only half of that failure. `serving.copies` had risen from 7 to 13 before the new replicas had joined, so
the planner split 56 replicas into groups of four, and each also kept its old shards until their new holders had loaded
them. A guard that discards a copy at 98% cannot repair such a plan; it loads and discards forever.

Each node now reports its limit, and what its largest shard would take on a replica. One size serves for all shards,
because keys are hashed. It is rounded to 3%, since each change is a new placement, and it is stored, since after a
restart of the whole cluster nobody reports it and the groups would be split again.

| Option | Verdict |
|---|---|
| Keep `serving.copies` groups, and leave out the shards that do not fit | Not built. With 13 groups of four, no group is complete, and every request depends on several. |
| Refuse the new value | Not built. A growing model causes the same shortage with no change to refuse. |
| **Form as many groups as fit, and say so** | Chosen. A group is added at 80% of the limits and given up at 90%, so that a size near a threshold does not regroup repeatedly. |

A load is deferred until it fits beside the copies that the replica keeps for others. A full replica therefore gives up such
a copy as soon as one assigned holder has it. I expected that rule to exclude a deadlock, and seed 43 of the random test
ended with loads that never started. The likely cause was full replicas that each held a last copy that another should
take over. A member now exchanges a shard that it has yet to load for one that it still holds, and all 100 seeds converge.

The size was first estimated from the row count, which ignored the rows that expiry had freed. Nodes now report allocated bytes.
