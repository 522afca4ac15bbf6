# Replaying a file exactly once

[Source offsets](replay-as-sources.md) have replaced this design.

A replay that is interrupted and started again must count each event once, while equal events at different positions
must all count. Ingest already discards a batch whose ID and events it has seen, so the question is the batch ID.

| Batch ID | Problem |
|---|---|
| Random, with a progress file | The progress file and the cluster can disagree after a crash, and the data's directory may be read-only. |
| The file's name and the position | A renamed or recompressed file counts twice. |
| A hash of all preceding events | Two different files that begin alike lose the second one's first batches. |
| **A hash of all the file's events, and the position** | The file is read twice, so it cannot be a pipe. |

The last was chosen, because the first pass also validates: a malformed file is refused before anything is sent, so
there is no half-sent file to resume after a correction. Its limit is ingest's retry horizon.

Check on a real cluster: a replay of the KuaiRand file at 20,000 events/s was killed after 7 s. During the second replay
a trainer and an ingest node were killed. Afterwards the `event_count` of all 37,201 rows equaled the file's.

Of 100 mechanically altered copies of a small CSV and JSON Lines sample, one was silently misread: the header
`Timestamp Ms` did not match the optional `timestamp_ms`, so `evaluate` used its default rate, and reported an AUC of
0.514 in place of 0.549. Spaces in names now match underscores. `712.0` and `7.12E+02` stayed refused although they are
exact, because a column that has passed through floating point has probably lost digits in its larger IDs. They are
accepted now, and the hash covers the sorted events: see [event files](event-files.md).
