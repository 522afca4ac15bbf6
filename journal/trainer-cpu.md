# The trainers' CPU on one machine

## The problem

At 1M events/s on 32 cores, two trainers took 6.1 to 6.7 cores, against 5.0 to 5.2 in release 0.2.0 before its revision. The target is 3.5.

| Share of a trainer's samples at 700,000 events/s, async-profiler | % |
|---|--:|
| Skip records: encoding, the owner's copy, the standby's copy | 6.0, 5.1, 4.9 |
| Forward and backward pass, and encoding gradients | 12.5 |
| BookKeeper's client | 10.4 |
| Building rows of steps, and summing pushes | 8.6, 3.7 |
| Transport threads and sending, without pulls | 8.3 |
| Waiting and waking of data threads | 6.3 |
| Pulls, and listing their keys | 6.2, 2.1 |
| Applying rows, twice | 5.1 |
| Garbage collection; compilation | 3.0; 3.1 |
| The disk budget, which every step computed | 1.1 |

No entry is large. An event changes two rows and one history, and each of those is touched three or four times, mostly in cold memory.

## Attempts

The machine was heavily loaded, so the variants ran side by side. `SkipRecordBenchmark 1000000 16 16` gives nanoseconds per swipe.

| Change | Own gain | Kept |
|---|---|---|
| The owner keeps its computed histories and their slots until the commit | Owner 173 to 66 ns, together with the next row | Yes |
| The maps' fields in one array, and 32 locks instead of 1,024 | Standby 203 to 181 ns, replica 41 to 31; encoding 228 to 243, with the copy for the previous row | Yes |
| Loading those histories before overwriting them | None in one process. In a cluster's profile the stores took 2.6%, and the standby's loads of the same lines 0.7%; not measured again | Yes |
| The disk budget five times per second | 1.1% in the profile; not measured alone | Yes |
| Pulls from the worker's own trainer, without an encoding | The mean pull fell from 2.8 to 1.9 ms. Its CPU was not measured alone | Yes |
| Swipes of 14 bytes, and packed demotions | About 5 of 48 bytes of delta log per event, and 3 of 22 to each replica, as computed | Yes |
| One vector reduction per sum in the 2-bit codec | 0.4% of `TrainingBenchmark` | Yes |
| A key index without a branch on new keys | 0.5% of it, within the noise | No |
| Training the compiler on the warm-up's small batches, as a suspected cause | None: 467,000 to 494,000 events per CPU second after it, and 467,000 to 474,000 without | |

An earlier attempt at the first row gained 2%. This one also keeps the slots, so the write needs no lookup.

## Fewer messages

I expected the fixed cost of 1,700 steps per second to be a quarter of the trainers' CPU. It is not. Each row is one run at 1M events/s, before the tiled model kernels, and every audit passed.

| | Trainer cores | Freshness p50 / p99, ms | Mean event append, ms | CPU withheld by the host, s |
|---|--:|---|--:|--:|
| 0.2.0 | 5.5 | 37 / 92 | 7.1 | 42 |
| The changes above, 16 shards | 5.4 | 22 / 179 | 10.8 | 2 |
| 8 shards; it accepted only 904,000 events/s | 4.6 | 21 / 3,113 | 226 | 7 |
| 4 shards | 5.0 | 18 / 48 | 4.2 | 2 |
| Half as many threads on the trainers | 6.2 | 34 / 116 | 6.2 | 34 |
| 2M events/s and 60,000 requests/s; it accepted 872,000 | 4.7 | 8,847 / 11,796 | 984 | 425 |

A quarter of the steps saves 7%, so the default of 16 shards stays. For the same reason pushes still wake their owner one by one; by the profile, waking it twice per tick would save 1.3%. The
pushes to one peer already share a system call. The tails follow the event log's appends, and so the one disk of all storage nodes, which writes each logged byte six times.

## In one process

`TrainingBenchmark 1000000 3000000 2000000` ran twice beside the version before these changes, on the loaded machine. Its last two rounds trained 416,000 to 507,000 events per CPU second,
against 394,000 to 471,000: about 4% more, with the tiled model kernels. **The target of 1M is missed.** The model takes 30% of the training thread, building rows 19%, skip records 16%, and no other stage over 7%.

Applying a row was not changed. It took a replica about 100 ns in the first profile, of which 50 were locating and loading the row, so **the target of 35 ns is missed** too.

## What remains

Not tried: addressing a swipe by its user's row, which would save 6 more bytes per event; passing a row's position from the pull to the push, about 1.5%; a takeover that the standby requests; and
moving a checkpoint's chunks away from the tick. The next large gain needs fewer cold rows per event, or the optimizer and the codecs vectorized across rows.
