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
