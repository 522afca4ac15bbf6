# The speed of files, JSON and Kafka

## The problem and the method

`replay` and `evaluate` reached about 400,000 events/s, a fifth of the live rate. I profiled both on a CSV file of 5M events and one of 10,000. The machine's load was 65 to 140 on
32 cores, so the shares are more reliable than the times. Each figure is one run unless several are given.

| Command | Shares of the main thread's time |
|---|---|
| `evaluate` at 1M events/s | Committing steps 38%, predicting and gradients 29%, parsing 20%, the start 5% |
| `evaluate` at 200 events/s | 33 us per event, of which the shards' steps are half |
| `replay` | Sending 41%, mostly waiting for acknowledgements; parsing 25%; waiting for the training 13%; the start 12%; hashing 8% |
| `consume` | The poll 36%, the check of the topic's ID 30%, waiting for a partition's two pending batches 23% |

## Options

| Option | Without | With | Decision |
|---|---|---|---|
| Tokenize text and decode sorted runs on a second thread; `evaluate` of 5M events | 33.9 s | 26.7 s, and 18% more CPU time | **Chosen** |
| Read only the named subcommand's options; CPU seconds of `status --version` | 2.0, 1.9, 2.0 | 0.7, 0.7, 0.7 | **Chosen.** A command that loads protobuf still starts the logging library, and gains much less. |
| One shard for steps below 1,000 events; 500,000 events at 200 per second | 25.8 s | 19.5 s | **Chosen.** At 20,000 events/s both took 12.0 s. |
| Commit the shards of a large step on four threads | 36 s | 49 s | Discarded: each step waits for a preempted thread. It may gain on an idle machine. |
| Predict each JSON field's name from the previous object; best ns per event | 640, 720 | 620, 744 | Discarded |

## Single events

With 400 HTTP connections and 6,300 single-event batches per second, the ingest nodes took 1.4 cores and the storage nodes 1.4, fixed costs included. The storage nodes now get one entry per
[tick](append-tails.md) at any such rate, but each request still has its own wake-up. The run of the earlier version lacked CPU and reached 680 per second, so there is no comparison.

## Not built

- **Larger batches in `replay`.** A source has one batch in flight, and the queues that bound it also give the documented bound on reordering.
- **Checking the topic's ID beside the decoding in `consume`.** The check must still precede the save. The same build ran at 167,000 and 257,000 events/s here, which hides a gain of a third.

## Every interface

`scripts/benchmarks/interfaces.py` sends the same Zipf events through each interface. These are single runs at a load of 200 to 270 on 32 cores, so they rank the interfaces and are no
measure of capacity. Each cell has the microseconds of wall time / the caller's CPU / the CPU of the ingest nodes or replicas, idle cost included.

| Case | Default schema, 500,000 events | Production schema, 100,000 events |
|---|--:|--:|
| Event, HTTP, batches of 1,000 | 3.1 / 0.7 / 7.9 | 33.1 / 3.6 / 48.7 |
| Event, gRPC, the same batches | 2.3 / 2.7 / 5.1 | 36.7 / 14.7 / 41.2 |
| Event, `EventSender` | 3.1 / 4.0 / 4.0 | 29.3 / 24.0 / 26.0 |
| Event, Python data frame | 2.0 / 0.7 / 1.4 | 32.3 / 8.4 / 20.0 |
| Event, `replay` of CSV | 15.1 / 28.5 / 7.1 | 179 / 228 / 55.3 |
| Event, `replay` of Parquet | 20.5 / 26.3 / 9.4 | 220 / 278 / 63.3 |
| Event, `replay` of JSON Lines | 16.4 / 27.6 / 6.7 | 195 / 189 / 46.8 |
| Event, `consume` | 21.3 / 28.3 / 5.0 | 72.4 / 131 / 24.7 |
| `replay` of 500 events, in seconds | 4.8 / 6.4 / 1.4 | 10.2 / 11.2 / 3.2 |
| `consume` of 500 events, in seconds | 9.9 / 8.7 / 1.5 | 7.6 / 8.6 / 1.0 |
| Single event, HTTP | 5,314 / 640 / 4,440 | 4,227 / 540 / 4,620 |
| Single event, Java | 6,224 / 2,620 / 4,080 | 4,355 / 1,880 / 4,240 |
| Single event, Python | 7,801 / 2,520 / 7,060 | 9,018 / 3,080 / 5,600 |
| 200 candidates, HTTP | 778 / 200 / 1,020 | 1,804 / 340 / 2,640 |
| 200 candidates, gRPC, prebuilt | 1,410 / 960 / 820 | 2,383 / 920 / 980 |
| 200 candidates, Java | 1,570 / 1,120 / 660 | 3,534 / 2,820 / 1,080 |
| 200 candidates, Python | 4,800 / 2,640 / 920 | 7,864 / 4,320 / 1,500 |

A command's start and the JIT compiler dominate files and Kafka at these sizes: 500 events take 64% and 93% as long as 500,000 of the default schema. A class data archive is the untried remedy.

### Long IDs

Files were the slowest interface, and had only been profiled with IDs of up to seven digits. With 19-digit IDs, as hashes and Snowflake IDs have, reading cost four times as much.
The table has the reading thread's CPU time per event in microseconds, its start included, in three alternating runs.

| File | Before | After |
|---|---|---|
| CSV, four short IDs | 1.26, 1.12, 1.04 | 1.23, 0.98, 0.96 |
| CSV, two IDs of 19 digits | 5.4, 4.6, 4.5 | 3.2, 2.8, 2.5 |
| CSV, four string IDs | 3.8, 4.0, 3.7 | 3.8, 3.3, 2.8 |
| CSV, production schema | 48, 49, 40 | 28, 23, 22 |
| Parquet, production schema | 45, 48, 35 | 30, 26, 24 |

| Change | Profile samples before and after, production CSV, of 2,560 in reading |
|---|---|
| The check for rounded IDs uses no pattern and no `BigInteger` for a plain 64-bit integer | 590 to 84 |
| Lists of digits and spaces are split without patterns | 486 to 147 |
| The search for a repeated header rejects a value by its last character | 247 to 79 |
| The sample of that check is an array of keys | Not profiled alone. I expected a `HashSet<Long>` to beat the set of strings, but it took 849 against 694. |

Sampling only a part of the IDs would have been cheaper still, but would miss a rounded stretch of a large file. Every check decides as before.

### Not measured alone

- `EventSender`, `replay` and `consume` cut batches by their actual IDs. That matters only with long `max_ids`: the production schema's `max_events` already exceeds the usual batch.
- `FeatureValues` builds no message per value, and `EventSender` sends the hashes of string IDs, which it computed for the routing anyway. Other senders still leave the hashing to the ingest node.
- JSON requests use Jackson's fast parser of floating-point numbers.

Files are still parsed on one thread, because their checks keep state across rows, and single-event batches are unchanged.
