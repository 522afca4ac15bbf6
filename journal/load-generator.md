# The load generator and its audit

The peak needs 2M events/s and 300,000 requests/s from about 12 eight-core machines that have no connection to each
other, and an exact audit afterwards. Unless a section says otherwise, the figures are single runs on a 32-core machine that other work kept at a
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
   9.6 s behind. The limit became 4,000 requests/s per thread, and is 7,000 since threads wake in ticks.
2. Unanswered scoring requests were assumed to be bounded well enough by their 5 s timeout. At 25,000 requests/s against
   overloaded replicas, garbage collection of the 4 GB heap took 1.7 cores, lateness reached 18 s, and the event load
   fell from 166,000/s to 933/s. They are now limited to 15,000, and the rest count as errors.

With both changes, one generator offered its share of the peak (25,000 requests/s and 166,000 events/s) on 3.6 cores:
1.8 in gRPC's threads, 1.3 in the scoring threads. Lateness was 0.4 ms at p50 and 15 ms at p99, at a load average of 139.

The achieved rate first counted every success within the timed interval. A 4 s run that offered 1,000 events/s then
reported 1,364, because a backlog from the warm-up drained in it. The rate is now capped at the offered one.

## CPU per request

At peak the generators took 40 four-core machines. The goal was 24, each under half busy: 12,500 requests/s and 83,333
events/s on two cores, or 160 us per request.

The first guess was wasted packets, above all gRPC's bandwidth pings. With and without them a request cost 1.3 TCP segments
out and 1.0 in, so they were not the cause. The excess over 1 is probably delayed acknowledgements: it fell to 1.1 with half
as many connections. The profile was flat, except that each request woke about 2.4 sleeping threads.

Three generators, each on four vCPUs with that load and 180 connections, shared a 32-vCPU machine with their cluster. The
commits alternated three times, and the variants ran side by side. The cluster was overloaded and the compiler still
took 6 to 27 us per request, so the figures are high. Samples whose window overran the load are omitted.

| Variant | CPU per request, events included, us | Pacing threads | I/O threads | Context switches |
|---|---|---|---|---|
| `4cab441` with `--failover` | 202, 211, 213, 215 | 63 to 68 | 97 to 104 | 1.2 to 1.8 |
| Two I/O threads instead of eight, woken after the message is queued | 185, 199 | 63 to 66 | 87 to 91 | 1.3 to 1.5 |
| **Also ticks of 0.5 ms, and two pacing threads instead of four** | 157, 157, 170 | 41 to 45 | 78 to 85 | 0.5 to 0.7 |
| Ticks of 1 ms, and no Netty leak detection | 134, 145 | 34 to 36 | 75 to 83 | 0.5 |

A tick delays a request by half its length on average, and that counts against a target of 10 ms, so 0.5 ms was chosen.
Building and sending an event costs the pacing thread 0.8 to 1.0 us, which is under 0.1 core. What remains is grpc-java and
one `writev` per request. A hand-written HTTP/2 sender would be cheaper, but would not be the client that applications use.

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

## Copies that move during the audit

A loading copy used to fail the audit unless its node was `--faulted`, which also removed it from the freshness figure. The
audit now waits for it. On a local partitioned cluster with `catch_up.donor_rate = 1MiB`, a trainer and a replica were drained
during the load. Two trainers and two replicas were loading 9 copies when the audit began, and it passed after waiting 35 s.

## Infinite latencies in JSON

`null` and `"Infinity"` both make a threshold check in a script fail with a type error or, worse, pass. `1e999` is a
valid JSON number that Python, JavaScript and Jackson read as infinity.
