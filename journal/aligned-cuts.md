# A snapshot at one cut, without stopping anything

A snapshot read its rows at differing versions, so it had to stop all sources until the last row: an estimated two hours at 20 billion rows. Other events
were in some rows and not in others. `sourcesAdvanceWhileASnapshotReadsItsRows` recorded that as an expected failure. The rejected options
below were reasoned about, not built.

## Where the cut lies

| Option | Verdict |
|---|---|
| A marker in every event log, behind which an owner holds the partition until all markers have arrived | This was the plan. A marker waits behind its partition's backlog. With 60 s in one partition and none in another, the second stalls for 60 s, or every attempt times out. A marker also needs an append, which full disks refuse, and can form a cycle with a deletion's `after_offsets`. |
| The same, with markers that are staggered by the measured backlogs | It needs an estimate within 0.5 s of a delay of 60 s. |
| Each worker marks its next push | No backlog matters. But a worker runs ahead of a deletion that waits for another partition, so under deletions and a backlog nearly every cut has a cycle. |
| **Hold all owners, and align on their highest watermarks** | Chosen. Each shard's watermarks are closed under `after_offsets`, and so is their maximum. Every push below it has already been sent. No stored format changes. |

The hold lasts for two round trips. In the simulator, with a cut every 200 ms among deletions, no batch takes 150 ms to become visible, and about 400 ms if the
coordinator disappears. A first round without a hold keeps a missing owner from stalling the others at every retry.

The maximum can lie inside a large entry, where a source has no offset. An owner therefore continues to the next boundary between entries. A replaced worker can end its ranges
elsewhere; the coordinator then sees unequal watermarks, and fails the attempt.

## The sources at the cut

That choice has a cost: the cut is behind the log's end, where the leader has the sources.

| Option | Verdict |
|---|---|
| The dense shard's steps carry the sources | It survives any failover, but adds about 400 KB/s to that log forever, and states of up to 1 MiB to steps. |
| The command polls the summaries, like a standby | It needs the ingest node's logic, and memory for the whole backlog. |
| **An undo log in the leader** | Chosen. It is about 240 bytes per untrained batch, up to a 64th of `ingest.max_backlog`. A takeover loses it, and the command then waits for a new barrier and cuts again. |

## What the files hold

Steps address positions, so the copy must be physical.

| Option | Verdict |
|---|---|
| Store segments and steps, and replay them in `restore` | One write. But the snapshot then depends on every format of steps forever, keeps the IDs that were deleted while it ran, and slows the restore, which is the urgent command. |
| Copy changed rows again, until the cut | A row has 51 bytes against 13 in a step, which at the peak is about the speed of the copy itself. |
| **Spool both, replay them in `snapshot`, and store rows** | Chosen. The format stays, and the cluster is involved only while it copies memory. It costs temporary space and a second pass. |

A batch of segments needs one pass over its shard's steps. Batches are four times as large as the steps, within an eighth of the memory, so the steps add at most a quarter until that limit.
Dormant rows change by key, so their pages may be read at any version.

## S3

S3 has no lock. Two writers of one prefix could overwrite each other's files after one had reported success. Every write therefore has `If-None-Match`, and a marker names the latest writer.
The SDK's default chain of credentials ends at the instance metadata service, whose timeout makes a missing key slow and obscure, so that source needs an option.
