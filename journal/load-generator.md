# The load generator and its audit

The peak needs 2M events/s and 300,000 requests/s from about 12 eight-core machines that have no connection to each
other, and an exact audit afterwards. All figures here are single runs on a 32-core machine that other work kept at a
load average of 50 to 140 (about 4 for the sampling figures). They size the generator, and say nothing about the servers.

## Drawing traffic

A table per ID for 200M rows would cost gigabytes on every load machine and a cache miss per draw. Instead an entity is
an index, and its ID, author, category and preferences are hashes of it. Zipf ranks come from a 1,025-entry interpolated
inverse distribution, which needs no `pow` per draw.

| At 200M rows, on one thread | Cost |
|---|---|
| One labeled event | 66 to 81 ns |
| The same, with the audit's counting, the protobuf message and the fingerprint | 169 to 195 ns |
| 200 candidates | 5.7 to 8.0 us |

A pool of prebuilt candidate lists was considered and not built. In a profile at 15,000 requests/s, drawing candidates
was 4% of the Java samples and building their columns 11%, against 56% in gRPC's network threads. A pool would save
little, flatter the servers' caches, and be unable to follow shifting popularity.

## Pacing: two wrong guesses

1. One thread was assumed to start 15,000 requests/s, since a request takes 6 us to draw. On the busy machine it fell
   9.6 s behind. The limit is now 4,000 requests/s per thread.
2. Unanswered scoring requests were assumed to be bounded well enough by their 5 s timeout. At 25,000 requests/s against
   overloaded replicas, garbage collection of the 4 GB heap took 1.7 cores, lateness reached 18 s, and the event load
   fell from 166,000/s to 933/s. They are now limited to 15,000, and the rest count as errors.

With both changes, one generator offered its share of the peak (25,000 requests/s and 166,000 events/s) on 3.6 cores:
1.8 in gRPC's threads, 1.3 in the scoring threads. Lateness was 0.4 ms at p50 and 15 ms at p99, at a load average of 139.

The achieved rate first counted every success within the timed interval. A 4 s run that offered 1,000 events/s then
reported 1,364, because a backlog from the warm-up drained in it. The rate is now capped at the offered one.

## Starting several generators together

The audit must read the cluster's counts while no generator sends, before and after the load.

| Option | Outcome |
|---|---|
| A common start time | Not built. The operator must guess the preload's duration, and generator 0 cannot know when the others have resolved their last unknown outcomes. |
| A control connection to generator 0 | Not built. It is one more listener to secure. |
| Marker events, whose rows the generators poll | Chosen. It needs only a shared run ID, and a lost marker gives a timeout, never a passed audit. |

Two generators preloaded 20M rows (14M events) this way: acknowledged in 7 s, and trained after 22 s by two trainers.
Their partial reports for 15 s were 86 and 104 kB.

## Detecting a dropped batch that a doubled one compensates

Totals cannot detect it. One unique row per batch can, but adds 4,000 new IDs/s at the peak, replaces the whole stream at
a batch size of 1, and leaves 2.4M rows to read after 10 minutes. The audit instead compares exact counts of about 3,000
popular rows. Every event falls on a category row, so two different batches of hundreds of events practically never
agree on all of them. With batches of one event they can, and the check is then weaker.

## Infinite latencies in JSON

`null` and `"Infinity"` both make a threshold check in a script fail with a type error or, worse, pass. `1e999` is a
valid JSON number that Python, JavaScript and Jackson read as infinity.
