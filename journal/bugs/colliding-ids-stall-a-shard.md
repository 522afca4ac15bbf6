# One batch of colliding IDs stalled a shard for minutes (X1)

**Found by** the stress tester, a model, who inverted the key hash to compute 200,000 IDs with one shard, segment, bucket and tag.

**Cause.** `SegmentIndex` and `KeyIndex` probe linearly from bits of that hash, so each insertion took linear time.

**Fix.** They mix the hash with a random secret of the process, as do the chains of `RowReader`. None of these is stored or iterated: a row's index and a key's number come from
the order of insertion. The keys of the hash maps in `DormantInput` and `OperationEncoder` are comparable, so that equal hash codes cost logarithmic time.

**Not changed.** Shard and segment are part of the stored format, so chosen IDs can still share them.

**Cost.** Two multiplications per bucket and per tag; not measured.

**Tests.** `CollidingKeysTest` and `KeyIndexTest`.
