# A restore that is complete or visibly incomplete

A restore into a full table reported success and lacked rows. Each operation evicted for its new rows while later ranges still held
old ones, and the victims were restored rows, because a snapshot's rows are the most idle. The operation also had its own copy of the
eviction arithmetic, which counted a repeated key once per line. The cluster did not know that a restore ran, so a killed one looked
healthy and two of them mixed. The simulator saw none of this, because `NoEarlyExpiry` allowed any removal once a row limit was set.
The rejected options below were reasoned about, not built.

## Rows that do not fit yet

| Option | Verdict |
|---|---|
| Suspend the limit during a restore | The excess is small for hashed keys, but unbounded in general, and a killed restore would suspend it for good. |
| Evict only from ranges that are not restored yet | The owner needs the set of restored ranges across failovers, and the sampler must honor it. |
| Always delete in one pass and write in another | Doubles every restore. |
| Reserve the snapshot's rows, and let training omit new ones | After a killed restore, new users would not learn. |
| **Omit and count, and write again only if the count rose** | Chosen. A few counters per shard, and only a full table pays for the second pass. |

Counting omissions is not enough: training can evict a restored row while old rows remain, so its evictions count during a restore too.
The second pass may evict. The table then holds only the snapshot's rows and those of concurrent events, and without evictions it would
never end under traffic. It rewrites all ranges; sending only the affected ones would save most of it, and is not built.

A full cluster refused its own snapshot for two reasons. Parts are read at different times, so under evictions their sum can exceed the
limit. And a table that is above a fallen memory capacity may stay there, but could not return there after deletions. A snapshot now stores
each shard's limit, and a restore its starting row count.

With `table.max_rows=200000`, 240,000 new IDs, a snapshot 30 s later and 240,000 other IDs, one run of each on a busy machine: the old restore
left 198,743 rows after 4.7 s, and the new one 200,000 after 10.4 s, which includes the second pass and the waits for the verdict.

## Where the restore's state lives

ZooKeeper would need an order against the logs, and replicas never read it. The state is in every step instead, like the watermarks, so
checkpoints, catch-up and failover needed no change. Beginnings share one partition, which orders them equally on all shards. Numbered restores
would need a maximum over all shards first.

The verdict follows heartbeats and is cached for a second, so the command waits for it before the first change and after the last. That
adds a few seconds to each restore.

## A wrong guess

`verify` first failed on every unverified copy at once. That broke `up` followed by `verify`, because a restarted trainer is ready before it is
assigned its standbys. It now waits for copies that are loading.
