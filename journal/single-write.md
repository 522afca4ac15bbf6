# Writing each entry once

## The problem

One machine [could not sustain 2M events/s](one-machine-limits.md), because its disk took about 550 MB/s per 1M events/s. BookKeeper writes an entry to its journal, and
seconds later to an entry log. Since `log.retention`, no entry is deleted before that second write.

`scripts/benchmarks/thread_costs.py` attributes the dirtied pages to threads, beside the block device's counters. These are MB/s at 1M events/s with 20M rows, as medians of the runs below:

| Writer | Before | After |
|---|--:|--:|
| Journals: three copies of the events, steps and any checkpoint, and the page that each fsync writes again | 274 | 259 |
| Entry logs, and the index with its mark | 272 | 0.4 |
| ZooKeeper's transaction logs | 0.6 | 0.6 |
| Disk counters | 0.07 | 0.07 |
| Trainers and replicas, whose rows fit in memory | Under 0.03 | Under 0.03 |
| The device | 547 | 273 |
| Discards | 266 | 0.1 |

The events are 3 × 34 = 102 MB/s of the journals' bytes. About 2,000 fsyncs per second write one page twice each, which is 8 MB/s, and pad it by 0.5 MB/s. The remainder of about 150 is steps and checkpoints. The floor for three
copies of these formats is thus about 250 MB/s, and the device is within 10% of it. The device's excess is inodes and allocation maps; this file system had no journal.

The runs are shorter than `log.retention`, and the steady state was not measured. In it the discards must return at the rate of the writes, and compaction writes the entries again that outlive most of their file, at up to 32 MiB/s per node.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| `journalWriteData = false` | It acknowledges before any fsync. |
| The same, with a bookie that fsyncs the entry log before it acknowledges | It needs a new replay, and a new repair of torn files. |
| A ledger storage of our own | It replaces the index, the collector and the reading of existing disks. |
| A hard link makes each journal file an entry log, and the index refers to its records | **Chosen.** The path of an append, fences, the replay and the checks of a disk's age stay as they were. |

A flush of the write cache waits for the journal's fsync, reads the new records from the page cache, and verifies their checksums. An entry without an intact record is copied as before. That one fallback covers
replays, repairs, a stalled journal and a journal on another file system. BookKeeper deletes a journal file once the index has all of its entries. From then on the link has a trailer, and is an ordinary entry log.

No record within the first 1,024 bytes is indexed, because a scan that knows only entry logs begins there. By its source, such a scan takes the padding for damage and resumes at each indexed record, so it loses nothing. The change therefore has no format version.

## What had to change with it

- **BookKeeper's reader** buffers 64 KiB, which in a growing journal file are zeros where later entries arrive. Reads are now positional, and open the file each time.
- **The journal's repair** truncates at a corrupt size, which would now destroy indexed entries. It works on a copy if data follows the damage.
- **Erasure.** A journal file used to close within two intervals, and now closes at each. A file with any deleted entry was compacted at an age of two intervals, which is five minutes before `log.retention` deletes it whole.
  I first added the retention to that age, but re-replication writes old entries to new files, which could then have exceeded the hour. The delay now counts from the deletion, with the same bound of three intervals.

## Two losses in BookKeeper 4.18.2

Both needed a crash too, and both are now prevented. `JournalLinksTest` has each case.

- **An entry above 32 MiB was corrupt in the journal.** A file grows by one step of 16 MiB per record, by writing zeros at the step's end. After a larger record, that position is within the data. The write cache hid this, unless
  all three nodes crashed before their flush. The step is now the size of the largest entry.
- **A failed flush lost its entries.** They stayed in the second write cache, and the next flush moved the journal's mark past them. A flush now repeats the failed one first.

A mistake: the larger step made a file's size useless as the bound of a replay's space, and I read the records through a mapping instead. That faults on a full tmpfs, which `FullDiskIT` showed.

## Results

The parent commit and the change ran alternately on an otherwise idle 32-core AMD EPYC VM, with `--replicas 3 --rows 20000000`. Each cluster had 15 s at 1M events/s and 30,000 requests/s after 25 s of warm-up, and then
15 s at twice those rates after 12 s. Every audit passed. Latencies are in ms.

| 1M events/s | Before | After |
|---|---|---|
| Disk, MB/s | 547, 550, 511 | 256, 273, 275 |
| Mean append to the event log | 5.9, 4.1, 24 | 7.1, 3.3, 3.4 |
| Acknowledgement p99 | 38, 17, 241 | 30, 18, 28 |
| Freshness p99 | 139, 56, 291 | 69, 74, 119 |
| Cores of storage nodes | 3.3, 2.3, 1.8 | 1.8, 2.1, 2.2 |

| 2M events/s | Before | After |
|---|---|---|
| Disk, MB/s | 753, 843, 807 | 446, 405, 426 |
| Accepted events/s | 1.95M, 2M, 2M | 2M, 1.91M, 2M |
| Mean append to the event log | 13, 102, 15 | 7.4, 5.9, 5.0 |
| Acknowledgement p99 | 2,376, 1,450, 1,221 | 475, 1,548, 668 |
| Freshness p50 | 6,783, 6,193, 6,717 | 5,767, 6,881, 6,390 |

The bytes have halved, and the slowest runs have faster appends. **The targets for the tails are still missed.** This VM's disk sustained over 800 MB/s, more than the earlier ones. At 2M events/s both builds
were limited by the CPU: the nodes took 24 cores beside the generator, a pull took over 50 ms, and scoring requests failed in every run.

`scripts/test-disk-faults` kept exact counts through ten power losses at 50,000 to 200,000 events/s, and three full disks. `JournalLinksTest` restarts from the disk's state after each step of a file's life.

The cost is that a ledger's entries are no longer adjacent, so a read from a cold disk is one random read per entry. That was not measured.

## Not built

**Compressing event entries.** The table has the bytes of the IDs per event, in generated entries of 1,250 and 400 events, and the encoder's CPU time on a busy machine.

| Encoding | Four features | Production schema |
|---|---|---|
| None | 32 | 296 |
| LZ4 | 24.7, 50 ns | 221, 630 ns |
| Zstandard at level 1 | 23.9, 83 ns | 204, 1,350 ns |
| References to earlier IDs, and no leading zero bytes | 25.1 | 204 |

That is 8% of the disk's bytes with four features, and about 15% with the production schema. A worker's thread would have to decode it, and that thread is now the tighter limit. Credits and backlogs are counted in an entry's bytes too.

**Less CPU per append.** Of the 2.1 cores, network threads take 0.7, fsyncs 0.55 and the journal's writes 0.4, with 20,000 wake-ups per second. In a profile, system calls are most of each. Waiting for larger groups [costs latency](log-choice.md#measured-with-this-adapter).

**The idle cluster** is [unchanged](idle-cost.md).
