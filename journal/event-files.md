# Reading event files without silent assumptions

Release 0.1.0 exited with status 0 on files that it had misread. KuaiRand newest first gave an AUC of 0.500 for 0.698.
Timestamps in seconds put a thousand seconds of events into one. Events above a header counted as its title, and a
stray quote joined every line up to the next quote into one value. The rule now is that whatever the reader omits or
assumes is an error or a note.

## Order

| Option | Problem |
|---|---|
| Refuse unsorted input | Published data sets and partitioned exports are rarely sorted. |
| A reordering window | It fails on a file that is newest first or grouped by user. |
| Check the order in one pass, and sort only if needed | It parses twice, and standard input needs a third path. |
| **Always read once into an external merge sort** | Sorted input also needs temporary files, about 25 bytes per event. |

The last has one path, and validates everything before the first event is used. A replay hashes the sorted events, so a
sorted file keeps the batch IDs of release 0.1.0: KuaiRand replayed by that release, again by this code, and again as
Parquet trained 222,444 events in all. KuaiRand reversed gives 0.69821 for 0.69820, because its equal timestamps are then
in the opposite order. Five million shuffled events sort in a heap of 96 MB.

## The unit of time

Deriving the unit per value would garble offsets in milliseconds, which pass through the range of Unix seconds after a
week. Deriving it from the first value would depend on the order. So the sort key is the raw number, and the unit is
decided after the last row, from all values. Refusing seconds was rejected, because most public files have them.

## Lines that are not records

Title lines and multi-line values are legitimate, so neither can simply be refused. Counting delimiters in them would
refuse a valid description with enough commas. Instead the reader asks the event parser whether such a line is an event.
If so, it is an error, and otherwise a note.

## Numbers

`20.0` is accepted, because pandas writes every integer column with a missing value that way. "Whole and below 2^53" was
too wide a rule: a spreadsheet writes 123456789012 as `1.23457E+11`, and `12.000` can be twelve thousand. An exponent
that replaces digits, and exactly three decimals after at most three digits, are refused. The second was noticed only
among 190 mechanically altered copies of a CSV, a TSV and a JSON Lines sample. Those also showed a spreadsheet's
fractional day count being read as milliseconds, and JSON after a comment line being reported as a CSV header.

## Libraries

Hardwood reads Parquet in 0.7 MB without Hadoop, which Apache's reader needs. With Commons Compress, zstd and xz, the
distribution grew from 123 to 126 MB. Of 1,500 single-byte corruptions of a small file without page checksums, 259 were
errors and 1,237 gave all rows. Three cut the footer short, and the library returned no rows. Comparing with the footer's
row count did not catch those, because the count was lost too, so a file without rows is a note. One, a page header
with a wrong size, makes Hardwood 1.0.1 loop forever. Its caller waits interruptibly on a queue, so a watchdog now ends a call that
exceeds 30 s. A time limiter with a second thread would have cost a hand-over per row.

## Speed

Five million events with the default features, on 32 cores that other work overloaded, so these are CPU times. The first
table is the reading thread's nanoseconds per event, from opening the file to the last event, as the range of three
alternating runs. Release 0.1.0 does not sort.

| Input | Release 0.1.0 | First version | Now |
|---|---|---|---|
| CSV | 368-448 | 774-884 | 560-629 |
| TSV | 394-448 | 734-812 | 591-616 |
| CSV, gzip | 577-654 | 840-991 | 703-821 |
| JSON Lines | 926-1,039 | 1,099-1,208 | 910-1,005 |
| CSV, shuffled | 428-452 | 1,641-1,818 | 733-749 |
| CSV, zstd | | 1,025-1,026 | 890-916 |
| Parquet | | 794-873 | 741-775 |
| CSV with ISO 8601 dates | | 2,668-3,036 | 1,673-1,917 |
| Parquet with a timestamp type | | 3,146-3,555 | 1,808-1,927 |

Three changes were measured together, but different rows isolate them roughly. Sorting and writing on a second thread
takes about 90 ns off the reading thread for sorted input (Parquet) and 850 for shuffled input. Searching only quoted
values for line breaks saves about 100 more (CSV). A regular expression in place of a `DateTimeFormatter`, which copies a
map for each optional section, saves about 1,000 per date.

Training dominates `evaluate`. Its user CPU seconds, all threads included:

| Input | Release 0.1.0 | Now |
|---|---|---|
| CSV | 25.5-26.5 | 27.0-27.5 |
| TSV | 25.7-26.5 | 27.4-28.2 |
| CSV, gzip | 25.6-27.2 | 27.2-29.2 |
| JSON Lines | 28.2-29.6 | 28.8-30.1 |
| CSV, shuffled | 23.9-25.3, with a wrong result | 32.0-34.2 |
| Parquet | | 33.4-36.0 |

## String IDs accept anything

Integer IDs refuse most export mistakes by themselves. With string IDs, `NA`, `1001.0` and `a|b` were all valid, so a file could train
one row for every anonymous user without a word.

| Option | Assessment |
|---|---|
| Repair them: drop `.0`, split at any separator, treat markers as null | Silently wrong for Namibia, for version `2.0` and for a tag with a comma. |
| A note | The model is already wrong when the note is read. |
| **Refuse the row, and name the option for each reading** | One more option, `--verbatim-ids`. |

Optional columns had the same weakness: a renamed one was simply absent. Refusing every difference between files would also refuse a
history in which a feature was added later, so only a file that has another unused column in its stead is an error.

`import` had its own CSV and JSON parsers, and so none of these rules. It now supplies only a `RecordType` to the scanner of event files.
