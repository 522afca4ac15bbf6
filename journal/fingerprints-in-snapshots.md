# Fingerprints in snapshots

**Problem.** A cluster that restored another's snapshot [trained a retried batch again](bugs/retry-on-a-restored-cluster.md). The snapshot must list exactly the batches of its cut:
a missing fingerprint repeats a batch, and an extra one drops a batch that the model lacks.

## Reading the set of a cut

| Option | Finding |
|---|---|
| Refuse batches for one retry horizon after the snapshot | Every move to a new cluster would stop its events for up to an hour. |
| Refuse by `deadline_unix_ms` | It is optional, and bounds an attempt, not the first one. |
| An offset beside each fingerprint | A fifth or more of additional heap for every fingerprint. |
| Read the entries after the cut from the event log | The log can be truncated above the cut as soon as the shards have passed it. |
| Filter every page by an undo log | The log would have to last for the whole copy, which can have 4 GB. |
| **An undo log for the first page, and seconds for the others** | Chosen. The first page fixes the cut's second, and copies the later batches of that second. The log takes 16 bytes per batch of the backlog, up to a 32nd of the heap, and shares its code with that of the sources. |

A new leader has neither, so the command then takes another cut, as it does for the sources.

## Loading it

- **Other partitions.** A fingerprint does not reveal its routing hash. Partition *p* of *N* therefore goes to each partition of *M* that equals *p* modulo gcd(*N*, *M*). That is one copy if *M* divides *N*, and up to *M* otherwise.
- **A set that does not fit** must not make the snapshot unrestorable. The leader keeps [what fits](bugs/restore-above-the-fingerprint-limit.md), and marks the rest as lost, as a repair does, until it would have expired. A snapshot of a partition that a repair has left uncertain has the same effect in another cluster.
- **Ages** continue. With a full horizon for each, a cluster at 60% of its limit would have refused batches half an hour after a move. A new partition's clock starts at one day, because seconds are positive.
- **The time since the snapshot** comes from wall clocks, so that an old backup loads nothing. Another cluster ignores its first hour. The first version ignored five minutes, and lost fingerprints early in the simulation, whose clocks differ by up to an hour.
- **The leader logs only unknown fingerprints,** so a restore into the same cluster adds nothing, unless a repair has lost them.
- **The command shuffles each page,** because records in slot order form one probe chain in a growing table.

The snapshot first kept format version 3, so that the previous release could restore it. A tester, which is a model, did that and got other demotions, so a finalized cluster's snapshot has version 4, which that release refuses.
