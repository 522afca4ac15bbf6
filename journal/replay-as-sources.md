# A replay's progress is a set of source offsets

`replay` used batch IDs, which the cluster forgets after the retry horizon, and three local files for the time after it. On another
machine it inferred its progress from the fingerprints that remained. An absent fingerprint means expired, lost or never sent, so each of
some twenty fixes left a smaller case. Two tests still failed: one trained expired batches twice, and one skipped batches that `recover` had lost.
A source's offset never expires, moves in the same log entry as its events, and is already handled by repairs, snapshots and restores.

## Identity

| Option | Verdict |
|---|---|
| A hash of the files' bytes and the options | A recompressed file, another line ending or an added `--skip-invalid` would train everything again. The released command recognized those. |
| A hash of the sorted valid events, as before | It changes with the cluster's actions and the order of the files, which is why two local files recorded them. |
| Both, looked up in the list of sources | Two concurrent runs with different bytes and equal events can each miss the other. |
| **The sum of the rows' hashes, with the action as the row states it** | Chosen. Rows with an unknown action keep their offset. |

The order is a separate checksum, in the sources' epochs. So another order is a refusal while the replay is unfinished, and never a second
replay. The cost is that a shuffled copy of a file without timestamps is now a duplicate, which the command reports.

A restore into a cluster with an appended feature changes the events if the file has that column. The name therefore has the number of features, and
the command hashes the input again with fewer of them if such a source exists.

## Stripes

| Option | Verdict |
|---|---|
| One source | One partition, and so one worker and one batch in flight. Not built. |
| 64 stripes of 500 events, collapsed at the end | Removing a source needs the scope `admin`. A paused concurrent run would also start a removed stripe again. Not built. |
| Blocks of consecutive events | One user's events would reach several workers in any order, as before. Not built. |
| **Up to 8 stripes by user, never removed** | Chosen. Offsets are positions in the whole input, so runs with different batch sizes can follow each other. |

Four partitions hold 2,048 large replays, which is five years of daily ones. A replay per minute reaches the limit after 11 days.

A stripe's batch takes everything that was queued during the previous one, so no batch size depends on the rate or the latency. Queues of 64 windows
in place of 32 sent 5M events in 11.3 to 12.4 s in place of 12.8 to 23.3 s. That gain was near the noise, and would double the reordering, so 32 stayed.

The first version started a source with a batch without columns. The test double accepted it, and the first real cluster did not.

## Gaps after a repair

One offset cannot express lost batches that a surviving one follows. The first version therefore reported them as duplicates, and its test lost only a suffix.
A review found that by comparing the test with the released one. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Rewind the source, and discard its surviving batches | It destroys acknowledged data, and the input may no longer exist. |
| A list of gaps in the source | The leader would need a second rule for accepting batches, and checkpoints and snapshots a new field. |
| **A source per gap** | Chosen. Its offset gives exactly-once, snapshots and nested gaps without a change to the leader. |

A gap's source starts at 0, because a later repair removes an idle source at a higher offset, and a rewinding restore returns it to 0. That restore also rewinds the parent, so the
replay limits a gap to what the parent has passed, and finishes it first. The repair knows a gap exactly from an ingest node's summaries, or from the surviving batches and the
checkpoint around entries that no shard has reached. Otherwise the gap is uncertain.

`consume` does not read gaps: it would need a second reader per partition, with its own dead letters. It [fails at a gap](bugs/consume-passed-lost-records.md) instead.

## Measurements

Default local clusters, commit 2193a2d8 against the new command, alternately. Other work kept the load average of the 32 cores at
100 to 330, so the wall times show no more than a similar speed.

| Input | Old wall time, s | New wall time, s | Old CPU time, s | New CPU time, s |
|---|---|---|---|---|
| 5M events, first series | 48, 43, 34 | 54, 46, 38 | 43, 36, 35 | 34, 29, 29 |
| 5M events, second series | 81, 52, 59 | 65, 45, 39 | 43, 37, 38 | 31, 29, 31 |
| 100,000 events | 19.5, 16.2, 14.7 | 14.7, 14.5, 13.1 | 11.5, 10.0, 10.5 | 10.3, 9.5, 9.7 |
| 1,000 events | 12.0, 13.5, 10.0 | 12.1, 12.6, 7.7 | 6.8, 6.8, 6.5 | 6.3, 6.9, 5.9 |

After an unlimited replay of KuaiRand, the trainers' `tuvalu_model_auc` was 0.66 to 0.76 with the old command, in three runs, and 0.67 to 0.72 with the new one, in two.
That spread hides any effect of the order on the model's quality.

In a profile of 5M events, the calling thread spent 63% on reading, 27% on hashing and 8% on dividing events. Skipping the search for a repeated header in rows of
integers, and comparing the column names by reference, reduced the reading from 5.4 to 6.1 s of CPU time to 4.5 to 4.9 s. The table does not include that.
The rest is spread evenly. Reading in parallel would need the checks of whole columns to be mergeable, and was not tried.

## Gaps and later repairs or rewinds

A replay takes an absent gap for no loss, and a repair took a stored gap for its own earlier work. Reading the code showed three cases in which that was wrong:

| Case | Now |
|---|---|
| A second repair removes a gap's source | It adds an uncertain gap with the same offsets. |
| The same offsets are lost again after a rewind | A stored gap counts only if it started after the batch that passed the loss. The log's order shows that. Where unknown entries conceal it, the new gap is uncertain. |
| A rewinding restore reset a later gap to 0, although the snapshot had its events | The restore finishes such a gap. |

Putting the log offset of the loss into the gap's name was rejected: a snapshot carries names into a cluster with another log.
