# What happens when the model does not fit

`table.max_memory` first made the allocator throw, and was unlimited by default. Neither setting was safe. Without a
limit, the kernel kills the process and says nothing about the model. With one, the exception came from inside
`applyStep`, after the commit. Every holder of the shard would apply the same step and terminate, and again after each
restart.

| Option | Verdict |
|---|---|
| Throw in the allocator | The crash loop above. It remains for `tuvalu evaluate`, which has no log to replay. |
| Evict idle rows at the limit | Not built. It silently discards learned rows, and one small trainer would decide for the whole model. `table.max_rows` does this on request. |
| Reserve a step's memory before the append | Not built. It protects the owner only; standbys and replicas hold other sets of shards. |
| **Check between steps: pause the owner at 90%, drop a loading copy at 98% and a following one at 100%** | Chosen. Nothing is lost, because untrained events stay in the log. |

The three levels keep a restart possible, since what was committed at 90% loads below 98%, and keep a new copy from
displacing one that serves.

## What the first simulator runs showed

- A restore was checked only before each read. A log without a checkpoint that fits in one read passed every check, and a
  trainer with a limit of 1,000,000 bytes ended with 1,795,200. The check now also follows the last read.
- The test expected training to stay paused across a restart. It resumed briefly, because a trainer restores its own shards
  before its standby copies, and is below 90% meanwhile. Counting absent standbys would prevent that, but would also stop
  training whenever a lost trainer's standbys do not fit on the others. Training continues instead.

Removed rows keep their memory for reuse, so the used bytes never fall. An owner above 90% therefore still trains while 5%
of its rows are free; otherwise setting `table.max_rows` could not end a pause.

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

The estimate ignores rows that expiry has freed, which a loaded copy also allocates; the guard remains for that case.
Trainers are not planned by memory.
